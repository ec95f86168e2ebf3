# A deadlock of two transactions saved half of a load hook

A model's test found it (`objects/15`). It was named `deadlock-cuts-a-hook`.

**How it showed.** A hook emptied a till, and its call to the ledger was never made.

**Cause.** The youngest transaction of a cycle restarted even inside a hook, whose writes are no part of it.

**Fix.** A transaction in a load counts as older than all that are in none. The probes keep their form.

**Test.** `DisturbedLoadsTest.aDeadlockOfTwoTransactionsSavesNoHalfOfAHook`.

**Cost.** An older transaction may run again in a younger one's place.

**What failed, and what is left.** If every transaction of the cycle is in a hook, one hook must end. To undo it would repeat its finished calls, and to give up its transaction's monitors under its open frames was not tried. So it counts as any hook that throws: its caller gets `RefusedError`, and the transaction does not run again (`ifBothAreInHooksTheOneWhoseHookIsCutIsTold`). A first attempt also changed the wait in `Entries`, which was needless: a transaction awaits a maker in `KeptMonitors`.
