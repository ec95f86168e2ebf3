# `exists` and `keys` missed an object whose transaction had returned

Find `atomic/07`, by a model's test.

**How it showed.** A repeat of a transaction with an ID returned, and the order that it had made did not exist.

**Cause.** The order's node had not yet heard of the commit, and answered from the state before it.

**Fix.** `DirectoryOps.exists` asks for the decision if another thread's intent makes or deletes the object. `keys` and HTTP's `mustExist` go through it.
The find also proposed a wait. That would hang a program whose open transaction waits for the asker, which works in 0.5.0.

**Test.** `StoredReadsTest.anObjectExistsOnceItsTransactionIsDecidedThoughItsNodeHasNotHeard`, and `ScanTest.itTakesNoMonitorAndSeesNoOpenTransaction` for an open one.

**Cost.** One more round trip for such an object.
