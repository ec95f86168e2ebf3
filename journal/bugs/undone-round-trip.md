# A task lost its write after an undone hold had put an element back

A model's test of [the fix for `design/01` to `06`](undoing-refills-live-collections.md) found it. Its name is `undone-round-trip`.

**How it showed.** A task had an iterator at a queue's first element. A transaction took that element, put it back and threw. The task's `remove` then returned, and the element stayed.
In a `TreeMap`, the task's entry wrote to the next key.

**Cause.** The collection compared as unchanged, so it stayed. But the element had a new node, and the barrier judged an iterator only by its collection.

**Fix.** The barrier also judges the node at which an iterator stands (`LostPlaces`). A node that has left the state has its claim from before the undoing.
A queue may go on pointing at an emptied node, so an undoing marks those. A `TreeMap` in an undone field gets new nodes (`MapNodes`).

**A bug of this fix.** The barrier at first judged a tree's iterators by their nodes too. In 100,000 seeded cases, a dozen iterators of a `TreeSet` were then refused where Java throws `ConcurrentModificationException`. A tree with new nodes now counts a change instead.

**Not chosen.** Replacing each queue that the hold had reached would refuse every worker that holds one. Failing each call that keeps its stack and has gone through such a field would spread `walker-fails` to undoings that change nothing.

**The rest.** An `ArrayDeque` and an `ArrayBlockingQueue` have no nodes. And the old nodes had no claims if the object's parts were first claimed during the hold or by its undoing.
New tests showed a lost `remove` in calls too, and a lost `setValue` in a `HashMap`.

- An iterator's own fields show whether it has lost its element (`QueueIterators`). But an ordinary change does that too, and Java then lets `remove` pass. So the undoing counts itself for each queue, and woven code reports each
  later iterator of such a queue (`IteratorHooks`). Only an older one is refused. That replaces the marks on emptied nodes.
- A frame that has unwound fails if it has such an iterator.
- A call that keeps its stack, and has gone through an undone field with a hash map, may change only the entries that the state has.

To refuse without knowing the iterator's age would have refused a sweeper that races with a consumer, for ever after one undoing.

**Tests.** `BesideAnUndoingTest.norDoesATask` and `norDoesItsEntryWriteToTheNextKey`. For the rest, `norDoesItInAQueueWithoutNodes` and `RoundTripsTest`, of which four cases failed before.

**Cost.** One more walk of a claimed state at each undoing, and a copy of the nodes of each such tree. Neither was timed.
A place in a `TreeMap` is lost even if the undone hold only went through it. A `remove` is also refused if a consumer has taken its element for good, and the iterator is older than an undoing.
An iterator that a method reference or reflection has made counts as older. Such a call's `setValue` on a map of its own [can be refused too](local-entry-is-refused.md).
Each `iterator()` and `next()` reads one more flag, and each iterator of a queue that has had an undoing gets a weak reference. Neither was timed.
By the code, an iterator passes for a later one if its thread stalls between making and reporting it, for the whole hold and its undoing.
