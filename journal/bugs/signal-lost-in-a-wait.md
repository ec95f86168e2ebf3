# A second signal wiped out the first in a wait that hid the status

A model's test found it (`signals/03`).

**How it showed.** A cancelled plan waited for a private lock, or for room for large arguments, until its limit had passed. It got only the timeout, and booked its fallback.
A plan whose limit passed in `Gatherers.mapConcurrent`, and which was then interrupted, booked with no exception.

**Cause.** Whoever brought the second signal found the status off, and counted the first as used up, unless the thread was in a listed wait of the JDK. Those three waits were not listed.

**Fix.** Weft's own waits keep the status in sight, in the segment or in `HiddenInterrupts`. That includes the join of another process's ended thread.
For the JDK's, the list no longer decides what is lost. If a frame of the JDK's declares `InterruptedException` and the method that was called does not, the JDK catches it (`UninterruptibleWaits`). Both signals then stay pending.

**Cost.** Without the agent, a signal that was used up just before such a wait counts again if another comes during it. Woven code counts each use at once (`SignalHooks`), which takes the loop lock only on a thread that has a signal.

**What we did not do.** Patching `Thread.interrupt` would show every restoring of the status, but takes a Java agent on each node, which slows each switch of a virtual thread.
Holding the second signal back in every unknown wait is exact, but hangs those that an interrupt ends.

**Tests.** `MixedSignalsTest.aCancelOutlastsADeadlineInTheWaitForAPrivateLock`, `aCancelOutlastsADeadlineInTheWaitForRoomForArguments` and `aDeadlineOutlastsAnInterruptInMapConcurrent`.
