# A task's write after its own deletion vanished

Find `objects/01`, by a model's test.

**How it showed.** The join gave "done", and both the old state and the new writes were gone.

**Cause.** Only the end of a call looked for such writes.

**Fix.** A task looks before it releases, signals or ends (`Deletion`). A refusal undoes the hold, or dooms the transaction.

**Test.** `TaskOutcomesTest.aTasksWriteAfterItsDeletionIsRefusedAndUndoesThat`.

**Cost.** One look at the frame when a block ends.
