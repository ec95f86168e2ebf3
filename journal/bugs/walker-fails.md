# A thread fails for a walk that is over (partly open)

A model's stress test for `core5/11` found it. Its name is `walker-fails`. It came with commit f12baaa0, the [fix of `recheck/21`](undoing-detaches-entries-and-iterators.md).

**How it shows.** A thread goes through a collection, perhaps in a nested `synchronized` method, and stays in its call. Another thread changes that collection, and its release is refused.
The first gets `ThreadFailedError`, with no fault. In the stress test 20 threads were refused without pause. Thousands of healthy ones failed in each run, and none on 0.3.0 or 0.2.0.

**Cause.** `Restorer.mayHold` fails each frame that has `walked` a refilled collection. Nothing cleared `Frame.walked`, since an iterator or an entry may outlive a save.
An object's call of its own method has no frame of its own, so the mark lasted until the outer call ends.

**Fix.** One must show that no iterator, entry or view is left, and a nested method can return one. The weaver knows the live values at each call of another object, since it saves them to unwind.
If their types are all immutable or shared, the call clears `walked`. The frame must be able to unwind, so it has given nothing to a static or a thread-local, and must have nothing unsaved.
Looking at the saved values themselves would spare more threads, but only once they have unwound, and a callee on the same node may run for long before that.

That fix at first spared very few. The weaver's own locals counted as mutable values: the frame, in any method that goes on to use a field, and the hold, in any `synchronized` one and so at every `wait`.
One dead holder failed all of 2,000 such parked frames. Those two locals no longer count.

**Since then.** That still failed a frame that kept any mutable value, and one that could not unwind. An undoing now [takes back only the difference](undoing-refills-live-collections.md), and looks at an unwound frame's values.
A frame that keeps its stack and has a mutable value still fails for a walk that is over.

**Tests.** `UndoingTest.alsoOneWhoseWalkThroughItIsOver`, `alsoOneThatGoesOnToUseAField` and `alsoOneThatWaitsAfterItsWalk` failed before. `butNotOneThatHasBegunAnotherWalk` and `butNotAWaiterThatHasKeptAnEntry` guard the other side. `alsoOneThatHasKeptOnlyACopy` failed until then.
