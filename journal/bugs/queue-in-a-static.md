# A static keeps a queue that an undoing has replaced (open)

A model's test of [the fix for `design/01` to `06`](undoing-refills-live-collections.md) found it. Its name is `queue-in-a-static`.

**How it shows.** A static holds a concurrent queue of an object's. A transaction takes from it and throws. The static has the queue without that element from then on.

**Cause.** A queue that has lost an element is replaced, since it cannot give that element its old node.

**An attempt that failed.** The queue stayed, and took over the chain of a new one, unless a thread was blocked in it ([the patch](../attempts/new-chain-for-a-queue.patch)). The static was then right for all five linked queues.
The guess was that iterators would stay on the old chain. But a taken node points to itself, and an iterator that meets one starts again at its queue's head.
So an iterator in a static gave elements twice, in three cases of `SeededUndoingTest` (seeds 290, 539 and 1396). That is the fault of `design/01`, which sends jobs twice.

Nothing leads to those nodes any more, so the undoing cannot mend them. A fix needs to know whether the queue has iterators, which takes a hook on each `iterator()` or `next()`.

**Test.** `QueueInAStaticTest`, which is marked.
