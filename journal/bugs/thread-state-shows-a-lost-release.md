# `Thread.getState` showed a `wait` whose release was then lost

A model's test found it (`recovery/05`).

**How it showed.** A client saw its thread as `WAITING`. The node was killed, and the write before the `wait` was gone.

**Cause.** `HeadRequests` answered at once, whatever the head had left unsaved.

**Fix.** Any state but `RUNNABLE` is given only once the head's records are saved. If that takes over half a second, the answer is `RUNNABLE`.

**Cost.** `getState` and `isInterrupted` of a thread that has just begun to wait can take as long as a save.

**Test.** `QuietReleasesTest.aThreadIsSeenToWaitOnlyOnceItsReleaseIsSaved`.
