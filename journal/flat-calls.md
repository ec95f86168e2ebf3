# What a call waits for, and frames without stacks

## Problem

Calls, monitors and saves cost about 145 µs of a `peak` plan on the nodes, and parking and thawing 42, against [budgets](cost.md) of 45 and 8.
[Two passes](call-path.md) of small changes had gained nothing, and had blamed cache misses.

## Method

Runs one after the other differ by more than any change here, so nothing was compared that way. All figures are from a busy Intel guest.

- **Two builds in one cluster.** Half of 6 nodes run each build, at 3,000 plans/s on 6 cores, and both halves are profiled for the same 15 s. Hot keys load the halves unevenly by about 5%,
  which shows in the parts that did not change. The profiler's agent makes each start and mount of a virtual thread dearer.
- **A switch that is drawn for each batch**, with the time of each arrival and each stretch summed by its value. This resolves about 0.4 µs a message.
- **One node for each set of JVM options**, timed in the same way.

## What the machine charges

| a read from an array of | if it needs the one before | if it does not | 16 lines in a row |
| --- | --- | --- | --- |
| 512 KB | 16 ns | 3 ns | 18 ns |
| 8 MB | 229 ns | 40 ns | 90 ns |
| 512 MB | 473 ns | 69 ns | 978 ns |

So whatever has left a core's own cache costs as much as a thousand instructions. A batch holds about one plan. Its first call took 42 µs, its second 26, and its sixth and later 20.
Resumed threads went from 24 to 14. That is about 64 µs a batch for code and tables that another process has pushed out. The rest is spread over 900 compiled methods and at least 430 KB of machine code.

## What gained nothing

| tried | result |
| --- | --- |
| One object for a segment and one for a call; a call in stages that are compiled apart; steps inlined and their two ends shared; a lock with one compare-and-set; smaller tables | Calls took 123 µs against 125, and parking 59 against 55. A parked frame's stack fell from 1,320 to 1,040 bytes. Kept, since the stages are what lets a frame unwind |
| [Gathering a batch's calls and returns](attempts/prefetching-returns.patch), and reading the 50 or so cold lines of each, level by level | It cost 3.3 µs a message and saved about 2. With only the tables, the segment and what that refers to, it gained 0.4 µs a message on nodes (from −1.0 to 1.0 on 16 nodes) and lost 0.9 on the client |
| Counting the times of calls 64 at a time | No change: the objects' names were cold by then |
| One timer for the heads that come to rest within 8 ms | Too small to see, and it moved their reports |
| Zeroing each allocation buffer at once; prefetching further ahead of allocation | 24.7 and 24.9 µs a message, against 24.9 and 26.7 |
| The JDK's own limits on traps | 24.2 in the same run |
| Less inlining; the JDK's own, with a higher limit on compiled size; deeper; no loop optimisations; no AVX-512 | 30.6, 29.2, 26.7, 27.8 and 27.9, against 27.9 |

The serial collector, which has no barriers on loads and seldom sees a parked stack, gave 20.8 against 24.9 and 26.7. Its pauses rule it out.

**Wrong guess: that a return waits for a long chain of dependent misses.** The processor already overlaps most of them, since a frame's objects lie side by side. The instruction after a continuation's
switch looked like a miss on the continuation, and was as slow with that in the cache. And over half of what a profile charged to the table of segments came from the vouchers, not from calls.

## Frames as heap objects

What was left was to have less: no stack, continuation or Java thread for a frame that waits. [The design](../docs/internals/unwinding.md) has the rules.

| option | why not, or why |
| --- | --- |
| Recognise a call whose result is only handed on | It would fit the benchmark and little else |
| Split each method at its calls into new methods | Handlers, loops and traces would all have to be rebuilt |
| Unwind by throwing | Each compiled frame takes microseconds to unwind that way, and handlers would see it |
| **Unwind by returning, and rewind by calling the same methods again** | The method keeps its name, its lines and its handlers. The [path](paths.md) that traces use already proves that no other code is on the stack |

Each row is one cluster with both builds in it, in µs a plan on the nodes, from real stacks to heap frames. The machine's load differed between rows, so compare only within one.

| what was built | all | parking and thawing | the collector | calls and monitors |
| --- | --- | --- | --- | --- |
| Calls unwind, and each arrival starts a Java thread | 788 → 754 | 75 → 44 | 67 → 58 | 135 → 136 |
| And a thread that is done takes the next job | 438 → 398 | 42 → 23 | 50 → 29 | 85 → 85 |
| And `wait()` unwinds; the halves are swapped | 521 → 460 | 50 → 14 | 60 → 37 | 92 → 92 |

In the first row a node's Java threads fell from 7,900 to 1,860, and their stacks from about 15 MB to 3. Allocation stayed at about 55 KB a plan.
All three runs broke the bound on interrupts while warming up (61, 83 and 213 times), on cores shared with builds. Clients, kills, the other workloads and the full size were not measured.

The price is about 900 lines, a second pass of the weaver over classes that call other objects, and a state that every user of a segment's Java thread must allow for.

Three things were wrong at first, and were found by reading:

- A path was offered to a hash of the target's key. For a trace, one false match in 2^32 is harmless. For unwinding it would hand a blank to foreign code, so the handle itself is now compared.
- A carrier told the segment that its thread had left *after* the thread had given the segment up. By then another thread could be running in it, and a saver would have taken that one for stopped.
- Reading a thread-local gives the thread its map. The runtime reads some on every call once any task has run, which would have ended all unwinding on that node.

And three by running it:

- A segment that outlived its frames, to hold a monitor, still said that it kept its thread, and so got none for the next call's permit. The differential suite crashed nodes with it.
- The census did not count a waiter that had no Java thread.
- A poll for whether a waiter had been woken kept every `wait()` from unwinding. Only the count of threads showed it.

A path's callee was first named by a hash code, so `stepAa` took the path of `stepBB` and ran its writes twice. A 64-bit fingerprint made that unlikely.
It is now the method's interned name, which is as cheap to compare and cannot collide. Two paths with one hash would still share their lines in a trace, and nothing else.

Whatever is kept by Java thread must be forgotten between jobs, in `Visits.runJob`. The notes of `FrameMemo` and `Attention` merged in without a conflict, and would have passed from one logical thread to the next.

## Not built

| idea | why not |
| --- | --- |
| Unwinding a client's own threads | Their first method is the application's, and no path leads from it |
| Unwinding through methods of other classes, or ones that can be overridden | Every method of every library would need the code |
| Not exchanging dependencies with the frame below a callback | About 4 µs by the profile. Code that loads a body runs in that frame, so it must stay active |
| The frames of an object as a layer of it, and a frame as part of its call | Two objects of about twenty, after the like changes above had gained nothing |
