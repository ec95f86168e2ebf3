# A thread fails for a walk that is over (open)

A model's stress test for `core5/11` found it. Its name is `walker-fails`. It came with commit f12baaa0, the [fix of `recheck/21`](undoing-detaches-entries-and-iterators.md).

**How it shows.** A thread goes through a collection, perhaps in a nested `synchronized` method, and stays in its call. Another thread changes that collection, and its release is refused.
The first gets `ThreadFailedError`, with no fault. In the stress test 20 threads were refused without pause. Thousands of healthy ones failed in each run, and none on 0.3.0 or 0.2.0.

**Cause.** `Restorer.mayHold` fails each frame that has `walked` a refilled collection. Nothing clears `Frame.walked`, since an iterator or an entry may outlive a save.
An object's call of its own method has no frame of its own, so the mark lasts until the outer call ends.

**Why it is open.** No fix was tried. One must show that no iterator, entry or view is left, and a nested method can return one. Taking f12baaa0 out
would again lose acknowledged writes to map entries, which is worse than an error.

**A way that was not built.** The weaver knows the live locals at each call of another object, since it saves them to unwind. If none can be a part, and the frame is not exposed, the call could clear `walked`.
Clearing it only when a frame really unwinds is simpler, but misses a callee on the same node.

**Test.** `UndoingTest.alsoOneWhoseWalkThroughItIsOver`, expected to fail. It passes on the parent of f12baaa0, and fails with that commit.
In `aRefusalSparesAThreadThatHasAskedForACollectionsSize` the same thread only asks for the size, and goes on.
