# A part that its owner had drained into a work queue was refused

**Finds:** `again4/04` and `again4/09`, by a model's tests. 0.5.0 has neither.

**How it showed.** After `dock.drain(b -> pending.add(b))` into a transient queue or a pool, a change to the booking was refused, though the dock had given it up. In a pool no caller saw the error, and the booking was in neither object.
Each such callback also cost a walk of the dock's whole state.

**Cause.** The guard for [`kept-argument`](kept-argument.md) marked what was the dock's part when the callback ended. `all.forEach(to); all.clear()` gives its parts up only afterwards.

**Fix.** The guard is taken back, so `kept-argument` is as in 0.5.0.

**Not chosen.** To free what a transient field holds would not help the pool. To ask the dock at the first change would race with its `clear()`: a task may run before that.
A sound guard would have to make the change wait for the end of the dock's call, which may itself wait for the task.

**Tests.** `CallbackCopiesTest.soMayOneThatWasDrainedIntoAQueue` and `orIntoATask`.

**Cost.** A change to a copy that only a static or a task has is again not refused, and the original never gets it.
