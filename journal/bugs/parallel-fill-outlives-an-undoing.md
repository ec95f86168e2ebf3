# A parallel fill went on after its transaction was undone

**Find:** `atomic/16`, by a model's test.

**How it showed.** One element of an `Arrays.parallelSetAll` threw in a transaction. Up to 330 of 400 stores were in the array after the undoing, and the next release saved them.

**Cause.** The JDK passes an exception on while other pieces still run, and no barrier sees its stores. The undoing refilled the same array.

**Fix.** No piece begins once its frame has left the hold. If some still run, the undoing replaces all the fields that the frame had reached (`StreamWorkers.left`, `ResidentHold.leftToWorkers`).

To wait for the pieces would hang on one that needs the transaction's monitor.

**Test.** `BesideAnUndoingTest.aParallelFillStoresNothingAfterItsUndoing`.

**Cost.** Other threads that hold parts of those fields fail.
