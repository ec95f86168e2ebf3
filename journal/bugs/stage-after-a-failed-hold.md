# A stage that ran after a failed hold was acknowledged, and then undone

Find `record4/05`, by a model's test. 0.5.0 has it too.

**How it showed.** A `finally` around a failed `synchronized` block completed a future. Another call's stage on that future added an order, and that call returned. The order was gone.

**Cause.** The block had left the thread's call chain, so the stage was a stranger to no hold. But the thread was still the object's holder, so its frame did not count as one that saves for itself either. The stage ran in that frame.

**Fix.** Another call's stage never runs in a dead thread's frame (`TaskRun.isForAnotherCallThan`). It asks for one of its own, and so its future gets the thread's error.

**Test.** `AroundAFailedHoldTest.anotherCallsStageIsNotUndoneInSilence`.

**Cost.** Such a stage fails, as it does on a dead thread that holds no monitor.
