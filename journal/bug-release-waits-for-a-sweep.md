# A release waited for ever for a removeIf

**Find:** `core3/08`, by a model's test.

**How it showed.** A call without the monitor ran `removeIf` on a concurrent collection, and its predicate waited for another object's monitor. That object's holder called a `synchronized` method
of the first, whose release waited for the `removeIf` to end. One process has no such deadlock.

**Cause.** Each bulk change with a callback counted as one that tears its container.

**Fix.** `removeIf`, `removeAll` and `retainAll` of the collections in `java.util.concurrent` are whole at each callback, so a save does not wait for them. A priority queue's still counts.

**Test.** `UndoingTest.aReleaseDoesNotWaitForASweepOfAConcurrentCollection`, on six collections. It hung at the first without the fix.

**Cost.** A sweep that fails midway may leave the removals that another thread's save has taken along, as a loop of `remove` would.
