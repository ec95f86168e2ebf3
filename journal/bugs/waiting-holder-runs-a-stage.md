# A holder that only waited ran another call's stage

Find `design/16`, by a model's test.

**How it showed.** A confirmed note was lost when a holder's client was killed.

**Cause.** A waiter in `CompletableFuture.get` runs pending stages when it wakes. Only `join` in a frame avoided that.

**Fix.** A thread with a monitor or a transaction waits on a stage of its own, in `join` and both forms of `get`.

**Test.** `WhoseTaskTest.aHolderThatOnlyWaitsForAFutureRunsNoStrangersStage`.

**Cost.** One stage for each such wait. After a timeout it stays until the future completes.
