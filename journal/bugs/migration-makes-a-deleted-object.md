# The migration took a monitor, and so made a deleted object again

Find `upkeep/14`, by a model's test.

**How it showed.** `Weft.exists` was true after `weft migrate`.

**Cause.** The migration had a rule of its own, which refused only calls.

**Fix.** It loads under the rule of `ScratchCopy`.

**Test.** `ScanTest.itsCodeMayThrowAndMayUseNoOtherObject` tests that rule. No test of the project has it in a migration.

**Cost.** None.
