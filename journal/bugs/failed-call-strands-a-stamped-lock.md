# A failed call stranded a StampedLock (core4/04)

A model's test found it.

- **How it showed.** Slow clean-up further in had the `finally` with `unlockWrite` skipped. Every later reader and writer hung.
- **Cause.** A handler's poll came after a leading `unlock`, but before any other way of unlocking.
- **Fix.** It also comes after `unlockRead`, `unlockWrite` and their `try` forms, and after tests of the stamp that lead to them.
- **Test.** `FailedLockUsersTest.aSkippedFinallyStillGivesBackItsStamp`, seen failing.
- **Cost.** None.
- **Wrong guess.** The test first looked at the lock as soon as the caller had its error. That comes before the frames have unwound.
- **What that left.** A skipped `finally` that unlocks through a helper still stranded the lock. A stamp has no owner, so freeing it in place could make two holders. The object now [fails over](../failed-calls.md): `alsoIfAHelperWouldHaveDoneThat`.
