# An ordinary thread lost its deadline when a call failed

A model's test found it (`signals/04`).

**How it showed.** A pool's thread caught `ThreadFailedError` inside `within` and went on. It booked after its limit, or slept through that.

**Cause.** The head takes the status and the timer along, and a failed call brought neither back. The interrupt that wakes a dead thread took the deadline's status with it too.
While the thread counted as dead, nothing noted its uses of the status either.

**Fix.** Both places set the status and the timer again (`SegmentSignals.callFailed`, `wakingIsOver`), and from then on the status counts as usual.

**Cost.** A signal that the failed call had used up on another node counts again, since that is lost with the call.

**Tests.** `SignalsInFaultsTest.anOrdinaryThreadKeepsADeadlineThatPassedBeforeItsCallFailed` and the two after it.
