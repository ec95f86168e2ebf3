# A failed thread's clean-up ran beside the next holder of its `Lock`

**How it showed.** An ordinary thread held a shared object's `Lock` between calls, and its error came out of a call. After 5 s, or after any call in its `finally`, the lock passed on while the clean-up ran.

**Cause.** The failed call may have been the unlocking, so the lock could not wait for one. A clock stood in for the end of the clean-up.

**Fix.** The error notes the handlers around each of its frames, by their lines (`CleanUps`). The lock stays while the thread's stack is in one. Calls there get the error, as under a monitor (`KeptLock`).
That includes the `unlock`, which closes [unlock-hides-the-failure](unlock-hides-the-failure.md).

**Not chosen.** To let those calls run under a new ID deadlocks if one leads to the lock's object. To keep the lock while the locking frame lives hangs behind a server's loop. To refuse a handler's every call hangs one that retries, so each is refused once.

**Tests.** `PrivateLockFencingTest.itStaysWhileSuchAThreadCleansUp` and `aCallInItsCleanUpFailsAndFreesNoLock`.

**Left.** Code that swallows the error and works on outside its handler looks like a pool's next task, which must not keep the lock.
