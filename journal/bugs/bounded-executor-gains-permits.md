# A failed caller doubled the permits that its tasks had (core4/01)

A model's test found it.

- **How it showed.** `acquire()`, then a task that releases. The caller failed while two tasks ran, and a `Semaphore(2)` had four permits for good.
- **Cause.** A dead frame gave back all its open loans at once. Each task then gave its own back too.
- **Fix.** The tasks that a frame gives out while it has a loan are its heirs, and so are their tasks (`PermitHeirs`). An heir's release repays that frame first. A dead frame's loans stay open, and so saved as free, until its last heir has ended. What is left then is given back. A permit that a `finally` always releases comes back at once, as before.
- **Test.** `FailedLockUsersTest.aFailedCallersPermitsComeBackOnceAndOnlyAfterItsTasks`, seen failing.
- **Cost.** A permit that no task has comes back only when the tasks end. If one never runs, or went to a scheduler, whose tasks may repeat, that permit stays taken until the object is loaded again. One process would keep it too, unless a handler was skipped.
- **Not taken.** A debt that later releases pay keeps the count, but lets others in while the tasks still have their permits. Never giving back strands the permit of a call that only waited for an unrelated task.
- **Left.** A permit that is handed on with no task, as by a queue to a running worker, still comes back twice: `alsoIfItHasHandedThemOnWithNoTask`. Nothing shows that hand-over.
- **Also left.** A call that fails in the save after its return leaves 3 permits of 2, as a model's test shows: `alsoIfItFailsInTheSaveAfterItsReturn`. At the return its loan becomes an ordinary write. That is undone, and the task still releases. No fix was written. Keeping the loan open until the heirs end would save as free a permit that a call has returned with. Opening it again at the failure loses a permit if another thread's save has taken the write along meanwhile. The test is marked racy, since nothing shows it that the call has returned.

The open part's test is marked racy, since it would pass by luck if the dead call gave its permits back over half a second late.
