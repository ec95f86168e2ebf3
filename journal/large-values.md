# Large values, and too little memory

## One large allocation ended its node

**Problem.** Nodes ran with `-XX:+ExitOnOutOfMemoryError`, so one `new long[n]` with a bad `n` failed every thread on the node.

**Options.**

- *Check sizes in woven code.* It misses what the JDK allocates, as in `new ArrayList<>(n)` or `repeat`.
- *Just drop the flag.* An error inside a protocol's step could be caught by the application, and the node would go on with that step half done.
- *Watch a soft reference, which the JVM clears before it gives up.* We expect every cycle that `HeapKeeper` asks for to clear it too. Not tried.
- *Judge by where the error arose.* Chosen (`OutOfMemory`). One from the runtime's code ends the node. So does one from the application's while under an
  eighth of the heap is free, since any thread may then have been struck. Any other is the call's exception.

**Limits.** The JVM tries a full collection before it gives up, which pauses the node in proportion to its live data.
