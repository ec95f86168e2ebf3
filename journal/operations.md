# Single operations: what was slow, and why

`bin/bench-operations` times each operation alone. The figures here compare runs before and after a change on a shared
32-core guest whose load average was between 20 and 75, so only large differences mean anything.

## A cold process broke the interrupt promise

A node's first call loaded about 420 classes (the weaver and the JDK's class-file API, lambda forms, the thread runtime,
the codec) and wove its target. A chain paid that on each node in turn, and an interrupt could queue behind it.

A member now rehearses before it joins: the real weaver, codec and thread runtime act as a node and a client of a
pretend cluster in memory, while the sockets and the data folder open. It also weaves the application's shared classes.

| 8 cold nodes and a cold client | before | after |
| --- | --- | --- |
| first call | 200 ms | 20 to 25 ms |
| then a chain of 6 new objects | 918 ms | 110 to 114 ms |
| an interrupt behind a first call | 175 ms | 19 to 25 ms |
| classes that a node loads for its first calls (3 nodes) | 420 | 23 |

Considered and not built: real calls after joining, which would store objects and come too late for the first caller;
and the JDK's AOT cache, which needs a training run for each JDK and does nothing for a client in a user's own JVM.

The first version rehearsed on a second thread and closed its backend through the API's lock, which `Weft.connect` holds
while it waits. That would have deadlocked every embedded client; it was seen in reading, before it ran.

## Spinners fought for the loop lock

One flag asks all woven code to take the slow path of its next poll, and it is up whenever any thread's slice is
overdue. The slow path took the loop lock. With many carriers the flag is up most of the time, so each loop iteration of
each spinner took the lock. It now does so only while its object is frozen or the lease has lapsed.

An interrupted spinner also got just one slice ahead of the others. A slice is wall time, so it could lose its core, do
nothing, and go to the back of 200. It now gets four. The two changes were measured together.

| node's cores | calls/s before | after | interrupt p99 among 200 spinners, before | after |
| --- | --- | --- | --- | --- |
| 1 | 599 | 877 | 565 ms | 15 ms |
| 4 | 1,269 | 2,659 | 210 ms | 12 ms |
| 16 | 1,324 | 5,232 | 284 ms | 23 ms |

## A read of a large object encoded all of it

Reading a mutable field marked it as possibly changed, so the release encoded and compared the state: 93 ms for an
element of a 10 MB array, 334 ms for a lookup in a 10 MB map. The weaver now proves the common reads harmless
(`Glance`), and they cost what any call does. The analysis that decides whether a copy will do was not reused, because
it trusts method names, and `get` reorders a `LinkedHashMap`. The proof stays within one method: the benchmark's map
read first went through a private helper that returned the entry, which it cannot follow, and was rewritten.

## A small change still costs the whole object's CPU

Bytes follow the change; CPU does not. Reusing the encoder's buffer, and numbering objects in a table of primitives
rather than an `IdentityHashMap`, took a change to 10 MB from 154 to 24 ms as an array and from 349 to 205 ms as a map,
with the second run on a quieter machine. What remains of the array is mostly allocating two fresh copies. The map's is
the walk over 312,000 entries and its garbage. Doing better needs write barriers inside the JDK's collections, or
replacements for them, and was not tried.

## A wrong reading

The kernel's `write_bytes` showed 196,608 bytes for every small change, which looked like a fault in the log. That is
exactly 64 KB on each of three nodes, while their `write` calls pass about 400 bytes in all: it counts dirtied page
cache. The benchmark reports the second, and uses the first only to check that reads write nothing.

## Not explained

With the machine's load near 100, the node on 4 or 16 cores did fewer calls than the node on one, in each of three runs.
Two guesses, neither tested: a carrier that is overdue and off its core keeps every poll on the slow path, or the
spinners starve the one optimising compiler thread. At such loads a lone remote call also settled at 2.3 ms, which
would fit both ends pacing their batches by 1 ms.
