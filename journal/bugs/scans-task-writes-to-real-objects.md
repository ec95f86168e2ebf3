# A scan's task wrote to real objects

Find `connect/03`, by a model's test.

**How it showed.** A view made deposits in `runAsync`. They were saved, and its withdrawals were not.

**Cause.** The refusals went by a scoped value, which no task inherits.

**Fix.** A `TaskScope` names the `ScratchCopy` whose code gave it out. A pool's worker and a thread that a static initialiser starts do not, since they serve everybody.
A live body that the code finds in a static was another way past the refusals, and `BodyFrames.enter` now refuses it.

**Test.** `ScanTest.itsTasksMayUseTheCopyAndNoOtherObject` and `itsCodeMayNotUseARealBodyFromAStatic`.

**Cost.** A background thread that a copy's hook starts can never use a shared object.
