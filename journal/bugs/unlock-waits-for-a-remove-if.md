# Leaving a private lock waited for a removeIf that needed it

**Find:** `core4/12`, by a model's test.

**How it showed.** One call ran `removeIf(Job::done)` on a `synchronizedList`, and another `job.step()`. Both methods were `synchronized`. Plain load hung at once.

**Cause.** A call saves before it leaves a private lock. That save waited for the `removeIf`, whose predicate waited for the lock.

**Fix.** The JDK's `removeIf` either asks about every element before it moves one, or removes by an iterator between its questions. So the container is whole at each callback, and a save does not wait.
That does not hold for a heap, or for `removeAll` and `retainAll` of an `ArrayList`, which move elements as they go.

**Not taken.** The tester proposed to leave the lock unsaved. The next holder could then tell of a write that a crash loses.

**Left.** The same hang with a sort, a heap, or a subclass of a JDK collection (`save-waits-for-a-sort`). A save cannot tell which private lock a thread waits for.

**Test.** `MidwayTest.leavingAPrivateLockDoesNotWaitForARemoveIfThatNeedsIt`.

**Cost.** Another thread's save may take along the removals so far, as with a loop of `remove`.
