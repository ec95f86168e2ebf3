# A failed call stranded a StampedLock (core4/04)

A model's test found it.

- **How it showed.** Slow clean-up further in had the `finally` with `unlockWrite` skipped. Every later reader and writer hung.
- **Cause.** A handler's poll came after a leading `unlock`, but before any other way of unlocking.
- **Fix.** It also comes after `unlockRead`, `unlockWrite` and their `try` forms, and after tests of the stamp that lead to them.
- **Test.** `FailedLockUsersTest.aSkippedFinallyStillGivesBackItsStamp`, seen failing.
- **Cost.** None.
- **Wrong guess.** The test first looked at the lock as soon as the caller had its error. That comes before the frames have unwound.
- **Left.** A skipped `finally` that unlocks through a helper, or after another call, still strands the lock: `alsoIfAHelperWouldHaveDoneThat`. A stamp has no owner and may have been handed on, so freeing it for a dead thread could make two holders. That was not tried.
