# A release waited for ever for a removeIf

**Find:** `core3/08`, by a model's test.

**How it showed.** A call without the monitor ran `removeIf` on a concurrent collection, and its predicate waited for another object's monitor. That object's holder called a `synchronized` method
of the first, whose release waited for the `removeIf` to end. One process has no such deadlock.

**Cause.** Each bulk change with a callback counted as one that tears its container.

**Fix.** `removeIf`, `removeAll` and `retainAll` of the collections in `java.util.concurrent` are whole at each callback, so a save does not wait for them. A priority queue's still counts.

**Left.** A release still waits for a sort, or a bulk change of a plain collection, in a call without the monitor (`save-waits-for-a-sort`). If the callback waits for the releasing thread by way of another node or
object, both hang. No fix was tried. The release would have to save the torn field as it was last saved, which is right only if the holder has not changed it.

**Test.** `UndoingTest.aReleaseDoesNotWaitForASweepOfAConcurrentCollection`, on six collections. It hung at the first without the fix.

**Cost.** A sweep that fails midway may leave the removals that another thread's save has taken along, as a loop of `remove` would.
