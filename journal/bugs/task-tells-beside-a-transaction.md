# A task told of a write that a transaction then undid

Find `atomic/01`, by a model's test.

**How it showed.** A client got "stored" from a task that had added to a transaction's list. The transaction threw, and the entry was gone.

**Cause.** The save before a task's signal shared its code with the save before a call leaves a private lock, which is put off beside a transaction.

**Fix.** A task waits for the transaction. Under a private lock it stops waiting once the transaction blocks on a lock, or after 4 s. It may then leave the lock, and its call saves for it. Any other signal fails it.

**Test.** `TaskOutcomesTest.aTaskTellsOfAWriteBesideATransactionOnlyOnceThatHasCommitted`.

**Cost.** Such a task waits. A transaction that needs its lock loses about 100 ms.

**What failed.** At first the wait under a lock was shown to the probes for deadlocks. They failed the task before it could step aside, in a program that had worked.

**Elsewhere.** An undoing failed a task that had not yet saved, and its `finally` block still counted a latch down, so its call returned. That call now fails: `aCallFailsIfAnUndoingTakesItsTasksWriteBack`.
