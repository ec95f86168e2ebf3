# Large values, and too little memory

## Large arguments and results delayed other threads' cancels

**Problem.** A call was one message. It was copied whole under the loop lock at both ends, and every later call and return to that
member waited in the lane behind it. An interrupt has its own lane, but the cancelled thread's return does not.

**Options.**

- *A lane for large messages.* Interrupts that chase a head, and news of a thread's death, rely on staying behind its call.
- *One large message at a time.* Others would still wait for 31 MB, which is 250 ms on a gigabit link, and both copies would stay.
- *Send the value ahead in pieces, while the head stays.* Chosen (`LargeTransfers`). No order changes, at most 512 KB is in the way, and the large
  call itself can be interrupted. The receiving thread joins the pieces outside the lock.

The first draft sent all the rest to a peer that took nothing, so that the call would leave and be timed. Telling the heartbeats that the
thread is stalled does the same without the burst.

**Measured.** Three nodes and a client on four cores of a busy AMD EPYC guest. A sleeping thread is cancelled every 10 ms while sixteen
threads make two calls each with 31 MB, or one saves 124 MB twice. The longest time in milliseconds until the interrupt was raised, and until
`join` returned, in two alternating runs of each build. "Before" also lacks other changes to links, saves and storage.

| load | before | after |
| --- | --- | --- |
| arguments | 160 and 422; 151 and 570 | 67 and 268; 79 and 276 |
| results | 149 and 1,500; 153 and 1,360 | 69 and 151; 94 and 172 |
| a save | 255 and 259; 156 and 163 | 171 and 177; 113 and 116 |

The large calls themselves took 5% to 31% longer. With a load average of 20 on the machine, not 35 to 70, the arguments' figures were 47 and 154.
What remained was the cancelled thread's way back. Its interrupt had been raised in 17 to 25 ms, but at the origin it queued behind
the sixteen threads' first encodings, for 267 and 286 ms in all. A thread that returns from a call in which it was interrupted now goes first there too.

**A huge save** copied its state under the lock, to append four bytes. The saving thread now does that first.

**Limits.** A backup's loop still clears one array of a huge state's size, and loading an object copies its state under the lock. The
result of a `join` from another process, and the write of an object on loan, still travel whole.

## One large allocation ended its node

**Problem.** Nodes ran with `-XX:+ExitOnOutOfMemoryError`, so one `new long[n]` with a bad `n` failed every thread on the node.

**Options.**

- *Check sizes in woven code.* It misses what the JDK allocates, as in `new ArrayList<>(n)` or `repeat`.
- *Just drop the flag.* An error inside a protocol's step could be caught by the application, and the node would go on with that step half done.
- *Watch a soft reference, which the JVM clears before it gives up.* We expect every cycle that `HeapKeeper` asks for to clear it too. Not tried.
- *Judge by where the error arose.* Chosen (`OutOfMemory`). One from the runtime's code ends the node. So does one from the application's while under an
  eighth of the heap is free, since any thread may then have been struck. Any other is the call's exception.

**Limits.** The JVM tries a full collection before it gives up, which pauses the node in proportion to its live data.
