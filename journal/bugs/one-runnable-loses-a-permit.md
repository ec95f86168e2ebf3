# A failed call lost its permit if it had given out one Runnable twice

Find `core5/06`, by a model's test. It was a regression from [the heirs of permits](bounded-executor-gains-permits.md).

- **How it showed.** A call took a permit, had a pool run one `Runnable` 50 times, and failed. The permit never came back.
- **Cause.** Each hand-over made an heir, but only the newest was kept with the object. The others never ended.
- **Fix.** The object has a queue of heirs. Each run takes and ends the oldest. A hand-over drops those at the head that can give nothing back any more, so rejected tasks of calls that have returned do not pile up.
- **Test.** `FailedLockUsersTest.alsoIfItsTasksAreOneObject`, seen failing. Its first version, which had the object from a `Supplier` twice, passed without the fix in its one run. Why is not known.
- **Cost.** An empty queue for each task that keeps its identity.
- **Left.** A task that goes to an `Executor` of the application's, which passes it on to a pool, counts as two hand-overs and has one run. A failed call's permit then stays taken, unless the task releases it: `alsoIfItGaveThemToAnExecutorOfItsOwn`, marked racy because of the unexplained pass above. No fix was written. Not counting the first hand-over would double the permit if that executor queues the task instead.

The [one rule for permits](../permits.md) has since replaced this fix. A failed call now gives back only what its own handlers release.
