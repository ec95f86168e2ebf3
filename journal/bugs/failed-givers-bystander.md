# A task's lost write failed a call that had nothing to do with it

`SeededTest` found it on a busy machine, in seeds 1256 and 1988. That is a model's test.

**How it showed.** A call that used no field, and waited on a queue in a static, got `ThreadFailedError`: "a task that it may wait for has lost a write".
Played over and over on four busy cores, those two seeds failed in 3 of 1,127 runs.

**Cause.** A task that loses a write [fails the call that gave it out](refused-task-and-its-joiner.md). If that has left, it fails every call that is parked in the object, since a call that
returns may leave the wait to another. But a task can lose a write more than once, and the first loss, or the undoing behind it, has failed its call.
Whether that call had left by the second loss was a race. A running call that was parked at the runtime's own lock counted as a waiter too; that is by the code.

**Fix.** If the call has failed, only a parked call that has used the object's state fails with the task. One that waits for the runtime's lock does not count as parked (`TaskWaiters`).

**Test.** `FailedGiversTest` orders the two losses, and failed before the fix. `SeededTest` is unchanged.

**Cost.** A call that has used no field, and waits by way of a static for the task of a call that has failed, is not told if that task loses a write. Nor was it while that call was still in the object.
