# After an edit, the repeat of a committed transaction was refused

Find `upkeep/03`, by a model's test.

**How it showed.** A roll renamed a component of a transaction's result. A repeat of its ID got `RefusedError`, which says that it was undone, though the money had moved.

**Cause.** `ClusterBackend.once` let the refusal to read the recorded result pass.

**Fix.** It throws an `IllegalStateException` that says that the transaction has committed, as a call does for an unreadable outcome. `check-app` still does not read recorded results.

**Test.** `EditedTransactionsTest.theRepeatOfACommittedTransactionIsNotRefusedThoughItsResultIsUnreadable`.

**Cost.** None.
