# A failed call's task overwrites a later write to another object

It is the rest of [`design/08`](failed-calls-task-overwrites-the-retry.md), which a model's test found. It is still open.

**How it shows.** A call starts a task and joins it, and its thread fails. The caller gets its error and sets another object to 2. The task then sets that to 1.

**Cause.** A task is a thread of its own, and only its changes to the call's own object are judged with the call.

**What failed.** We refused such a task every other object once its call had failed, unless a handler had given it out ([the patch](../attempts/refusing-a-failed-calls-task.patch)).
That stops programs which rely on the promise that a started thread goes on. A task that had taken an amount from one object never gave it to the other.
The bug's own test hung, since the thread that reports the task's end was refused too.

**Why no narrower rule helps.** One could refuse only a task that the call was joining, and only an object that another thread has changed since the failure. The task that moves the amount meets both.
It takes the same steps as the one that overwrites, and only the meaning of its write differs. To hold the error back until the task ends would break the limit of 5 s.

**Tests.** `LeftTasksTest.norOneToAnotherObject` is expected to fail. `aTaskThatItsFailedCallAwaitedStillFinishesItsWork` passes, and fails with the patch.

## Closed for futures

The two tasks above take the same steps, but programs write them differently. One whose future the call keeps is a part of that call, and one that must outlast it is a thread, is scheduled, or has its future dropped.
So the first kind is now bound to its call as a stream's worker is, and dies with it (`KeptFutures`, `StreamStep`). That needed no new protocol.
The tests are `norDoesOneWhoseFutureTheCallKeeps`, `aTaskThatIsDroppedOrScheduledOutlivesItsCall` and `aTaskIsNotHeldUpWhileItsCallRests`.

| not chosen | why |
| --- | --- |
| Refuse the task only a field that has changed since the failure | Every object would have to know when each field last changed, by a clock that compares with another machine's |
| Bind a task only while the call is in `get` | The task's call may be on its way by then, and the call may fail before it waits |
| Bind every task | A worker that one call starts for good, or a clean-up that is scheduled for a failed caller, would die |

**Cost.** 2,000 rounds of `pool.submit(() -> other.get()).get()` took 243 to 690 ms, where 0.6.0 took 200 to 464. Those are the last three of six loops, in three runs each, on eight cores of a busy machine.

A thread that is started and joined stays open, by the argument above. Its test is now `norDoesAStartedThreadThatItJoins`.
