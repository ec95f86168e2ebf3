# A permit came back twice if its task was made before it was taken

Find `core5/04`, by a model's test.

- **How it showed.** `t = new Thread(job); cranes.acquire(); t.start();`, and the job releases. After the caller had failed, a `Semaphore(1)` had two permits. So it went with a `FutureTask`.
- **Cause.** A task became an [heir](bounded-executor-gains-permits.md) only where the thread or future was made. The frame had no loan then.
- **Fix.** It also becomes one where a thread or a future of the JDK's is started, if it is none yet.
- **Not taken.** Making every task an heir would strand the permit behind a worker that was started before the `acquire`.
- **A failed attempt.** The first search for the task followed a platform thread's `cont` field, which is null, and so missed it.
- **Test.** `FailedLockUsersTest.alsoIfItMadeItsTasksBeforeItTookThePermits`, seen failing. It also guards the names of the JDK's fields that lead to the task of a thread or a `FutureTask`.
- **Cost.** A few reflective reads at such a start, only by a call with a loan or by its heir. A failed call's permit now waits for the end of such a task, as it does for any other.
- **Left.** A task that is given straight to `newThread` of a JDK's `ThreadFactory` is not wrapped, so its permit still comes back twice: `alsoIfAFactoryOfTheJdksMadeTheirThreads`. No fix was tried, since wrapping it would also change which hold it belongs to.

The [one rule for permits](../permits.md) has since replaced this fix. A failed call now gives back only what its own handlers release.
