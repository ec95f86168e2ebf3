# A transaction's `join` ran the pool's other jobs, and they were refused

Find `undone/01`, by a model's test. It came with the [refusal of strangers](strangers-stage-in-a-hold.md).

**How it showed.** Of 20 `runAsync` jobs that each joined a future in a transaction, most got `RefusedError`.

**Cause.** On a pool's worker, the JDK's wait for a `CompletableFuture` runs the async jobs in that worker's queue.

**Fix.** `OwnJoins.passJobsOn` first takes them out, and starts a virtual thread for each: when the last has ended, or has run for 10 ms.

**Test.** `WhoseTaskTest.aWorkersJoinInATransactionRunsNoQueuedJob`, and the one after it.

**Cost.** More of the pool's jobs can run at once than it has workers, and they run outside it.

**What failed.** A plain wait that ran no job hung, since the other workers all queued for the transaction's monitor.

**Left.** An earlier fork that is itself joined. On another thread it would hang if it needed one of the transaction's locks, and a refusal is better than that.

The fix hung if the awaited job itself needed the transaction's lock (`latch/06`). That wait is now refused after 4 s. The test is `SavesBeforeSignalsTest.aTransactionThatJoinsAJobWhichWaitsForItIsRefused`.
