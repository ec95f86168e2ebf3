# A scan showed an object as it was in the middle of a transaction

Find `atomic/03`, by a model's test.

**How it showed.** A ledger had debits of 10 and credits of 5, though each transaction keeps them equal.

**Cause.** A page copied an intent, and asked for its decision later. The transaction had written another intent meanwhile, and committed.

**Fix.** `ScanOps.Page.committed` reads the object again after either answer, and uses an intent only if it names that decision.

**Test.** `StoredReadsTest.aScanShowsTheLastIntentOfATransactionThatCommitsMeanwhile`.

**Cost.** A second read of each object whose intent has committed.
