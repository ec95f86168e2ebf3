# A delete stayed although its hold failed

Finds `threads/07` and `history/09`, both by a model's test.

**How it showed.** `synchronized (cart) { delete; add; }` and then a failure left an empty cart, which no release had saved.

**Cause.** The deletion, and the next construction, were written at once.

**Fix.** A deleter that holds the monitor already only drops the body, and the hold counts as having changed every field. The release writes the
deletion or the new body. An undoing drops the new body, and the next use loads the old state. A call without the monitor sees the new object,
and what it writes is saved by the usual three cases.

**Tests.** `MakingTest.aDeleteIsUndoneWithItsHold`, `aDeleteIsSavedWithItsHold`, `aCallWithoutTheMonitorGoesOnBesideADeletingHoldAndItsWriteStays`.

**Cost.** A thread that is inside the new body when the deletion is undone fails.
