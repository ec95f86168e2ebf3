# A static keeps a queue that an undoing has replaced (partly open)

A model's test of [the fix for `design/01` to `06`](undoing-refills-live-collections.md) found it. Its name is `queue-in-a-static`.

**How it shows.** A static holds a concurrent queue of an object's. A transaction takes from it and throws. The static has the queue without that element from then on.

**Cause.** A queue that has lost an element is replaced, since it cannot give that element its old node.

**An attempt that failed.** The queue stayed, and took over the chain of a new one, unless a thread was blocked in it. The static was then right for all five linked queues.
The guess was that iterators would stay on the old chain. But a taken node points to itself, and an iterator that meets one starts again at its queue's head.
So an iterator in a static gave elements twice, in three cases of `SeededUndoingTest` (seeds 290, 539 and 1396). That is the fault of `design/01`, which sends jobs twice.

**Fix.** Nothing in the queue leads to those nodes, but the walk that claims an object's parts has met them. It now notes each linked queue's nodes, by weak references. The undoing ties each
that points to itself to the old chain, and only then gives the queue its new one (`QueueChains`). A queue whose parts have no claims is replaced as before, since no static can hold it.

**Still open.** An `ArrayBlockingQueue`, a `PriorityBlockingQueue` and a `DelayQueue` are replaced, and so is a queue in which a thread is blocked. They were not tried.

**Tests.** `QueueInAStaticTest.hasAnUndoneTakeBack`, and `SeededUndoingTest` for the iterators. `alsoIfItHasNoNodes` is marked.

**Cost.** Each walk of a claimed state goes through a linked queue once more, and each node gets one more weak reference. That was not timed.
By the code, an iterator that stands at an element which the undone hold had both added and taken starts again at the new head, and so can give an element twice.

## Queues with an array

An `ArrayBlockingQueue` or a heap that outside code can hold is now filled afresh in place. It is still replaced if a thread is blocked in it, or if it is a ring with iterators, since clearing it would end those early.
`orAnIteratorIsAtWorkInIt` is marked. To refuse reads of the replaced queue would take a hook at each `size` and `peek`, or a poisoned lock, which a linked queue's `size` does not take.
