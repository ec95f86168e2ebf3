# Some tasks of a transaction wrote to shared objects

Find `atomic/08`, by a model's test.

**How it showed.** Credits stayed after the transaction was undone.

**Cause.** Ties were dropped for an object that was handed over twice, under any method named `newThread`, and for a stream that turned parallel later.

**Fix.** A run has the ties of all pending hand-overs (`GivenTask`). Only a thread that an executor asks for is spared. The JDK's pieces carry the transaction.

**Test.** `WhoseTaskTest.aTransactionsTaskIsRefusedHoweverItIsHandedOver`.

**Cost.** Runs of one `Runnable` are matched to its hand-overs in order. If two executors reorder them, the wrong one is refused.
