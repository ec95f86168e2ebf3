# A save caught a container midway, or waited for its lock

Finds `state/10` and `review/02`, each found by a model's test.

**How it showed.** A save during `PriorityBlockingQueue.take`, or during the sort of a list's subclass, dropped other elements for good.
A release hung for ever while another call was inside a blocking queue's `forEach` or `contains`.

**Cause.** One list of method names, on the JDK's own types only, said which calls run the application's code midway.

**Fix.** Every change to a collection that takes a function or a collection is bracketed, and every change to a heap, also through
a subclass, an interface or an iterator. A `take` is midway only while it has the queue's lock, or each waiting consumer would hold up all
saves. The codec reads a blocking queue without its lock if the owner is in a callback, and an undoing replaces such a queue.

Retrying the save until the lock is free was considered and dropped: a callback that needs the monitor would deadlock with the release,
in a program that is right in one process.

**Test.** `MidwayTest`.

**Cost.** None measured.
