# A failed caller doubled the permits that its tasks had (core4/01)

A model's test found it.

- **How it showed.** `acquire()`, then a task that releases. The caller failed while two tasks ran, and a `Semaphore(2)` had four permits for good.
- **Cause.** A dead frame gave back all its open loans at once. Each task then gave its own back too.
- **Fix.** The tasks that a frame gives out while it has a loan are its heirs, and so are their tasks (`PermitHeirs`). An heir's release repays that frame first. A dead frame's loans stay open, and so saved as free, until its last heir has ended. What is left then is given back. A permit that a `finally` always releases comes back at once, as before.
- **Test.** `FailedLockUsersTest.aFailedCallersPermitsComeBackOnceAndOnlyAfterItsTasks`, seen failing.
- **Cost.** A permit that no task has comes back only when the tasks end. If one never runs, or went to a scheduler, whose tasks may repeat, that permit stays taken until the object is loaded again. One process would keep it too, unless a handler was skipped.
- **Not taken.** A debt that later releases pay keeps the count, but lets others in while the tasks still have their permits. Never giving back strands the permit of a call that only waited for an unrelated task.
- **What that left.** A permit that was handed on with no task came back twice, and so did one whose call failed in the save after its return.
- **Replaced.** Under the [one rule for permits](../permits.md) a failed call gives nothing back, and the heirs are gone. `alsoIfItHasHandedThemOnWithNoTask` and `alsoIfItFailsInTheSaveAfterItsReturn` pass. A permit that a running call hands on is still freed by a failover, which is a limit.
