# A future's cancel waited for its stages

A model's test found it (`signals/02`).

**How it showed.** A plan queued for a dock, and its future had a stage that read the same dock. The future was cancelled 3.5 s before the plan's turn, but the plan booked.

**Cause.** `cancel` first completed the future, which runs all stages on the calling thread, and only then cancelled the thread.

**Fix.** It cancels the thread first (`Cancellation.toFuture`). The thread can then end at once, so a flag keeps that outcome from completing the future, which must count as cancelled.

**Cost.** The future completes only once the cancel is sent, which waits for the canceller's unsaved releases.

**Test.** `MixedSignalsTest.aFuturesCancelDoesNotWaitForItsStages`.
