# A transaction in an object's task kept its changes to that object

Find `atomic/06`, by a model's test.

**How it showed.** Invoices stayed paid, though the credit was undone.

**Cause.** The write barrier began a frame that lasted to the task's end, so the transaction ended without its marks.

**Fix.** A frame that begins in a transaction's body ends with that body (`TaskRun.runBody`).

**Test.** `TaskOutcomesTest.aTransactionInAnObjectsTaskHasItsChangesToThatObjectsParts`.

**Cost.** None known.
