# A private lock passed on while its failed holder still ran

A model's tests found it (`leases/01`, `leases/03`). It was named `private-lock-two-holders`.

**How it showed.** A method called another node under a `ReentrantLock`, and its client was killed. The next holder had the lock while that call still ran. And a lock that was held
between calls passed on while its holder was in a `finally`.

**Cause.** The frame got its error once the later members knew of the death, and the error freed the JVM's lock. A lock between calls counted only until the error was thrown.

**Fix.** A frame that may have a private lock, a permit or a stamp gets its error only once its call is over everywhere (`OpenCalls`, two messages at level 2).
A lock between calls counts until its thread ends or calls again.

**Test.** `PrivateLockFencingTest`: a client's death, a callback, two nodes further, behind a lost node, and a `finally`.

**Cost.** Such a frame's handlers run a round trip later, or after the barrier if its callee is lost. An ordinary thread that is itself that frame gets its error only then. A thread that never unlocks keeps its
lock after a failure too, as in Java. Until an upgrade from 0.5.0 is finalized, the frame does not wait.

**What was considered, and not built.**

- To wait for the `TerminationEcho`: with the origin gone nobody asks the later members, and a callback's member answers at once.
- To hold the next holder back after it has the JVM's lock: a handler of the dead thread that takes the same monitor would then never end.
- The call chain's size as a call's name: it does not grow in a callback. The depth does.

A plain wait would have made a deadlock of plain monitors on two nodes proof against `weft kill`. So a callee that is stuck at one gives its locks up, and is stopped by its polls.

The first version delayed a failover by 2 s if the holder was two nodes from the lost one: the node between waited for the holder's part, and that for the barrier. It now lists the thread as soon as it is asked.

**What is left.** A call that fails may have been the unlocking, so a thread whose error comes out of a call keeps such a lock for only 5 s.
