# The budget of a plan

Four cores hold `peak` through a kill only if a plan costs well under their 520 µs, since a kill restarts 19,000 plans at once. The budget is 335 µs, and the roofline is 185.
This page keeps the account. Each change has its own page, with what it gained alone.

The first column is one profile of 20 s of c7d2b42a, with 8 nodes at 4,000 plans a second on 6 cores of a busy Intel guest. Batches are smaller at that rate than at 7,700, so the kernel's share is high.
The second is one profile of 50d3f991, at 3,500 a second on 4 cores of a busy AMD guest, with 400,000 objects. It is scaled to the CPU that the run took without the profiler.
Much of it is [paid for each batch](cold-batches.md), and not for each plan.
The third is the same, with the [last trims](trims.md), some hours later. The fourth has 4 nodes at 5,500 a second, which did not hold that rate, and so had far larger batches.
In those two, the rows outside the carriers are the threads' own times. The fourth shows what is left when batches cost little: two thirds of the calls' time stays.
The budget is a guess, from throwaway patches that left out fencing, leases and loans, and reached 373.

| part, in µs a plan | c7d2b42a | 50d3f991 | with the trims | large batches | budget |
| --- | --- | --- | --- | --- | --- |
| kernel sockets | 94 | 66 | 73 | 17 | 50 |
| the loop, and sleeping | 35 | 53 | 55 | 22 | 25 |
| links and messages | 45 | 44 | 43 | 20 | 15 |
| calls, monitors and the application | 145 | 182, with 17 for resident objects, 13 for releases and 8 for meters | 195 | 135 | 45 |
| heartbeats and vouchers | 22 | 25, and 19 for interrupts and 8 for the census | 44 | 25 | 8 |
| parking and thawing | 42 | 11 | 11 | 6 | 8 |
| exceptions | 22 | 7 | 4 | 2 | 8 |
| codecs | 42 | 39 | 41 | 25 | 15 |
| dependencies, notices and undo versions; now sets of records | 110 | 67 | 62 | 45 | 11 |
| the store, as primary | 38 | 129, with the next row | 133 | 91 | 22 |
| the store, as backup | 49 | | | | 24 |
| log threads | 42 | 65 | 62 | 35 | 25 |
| the collector and the compiler | 88 | 91 | 86 | 55 | 14 |
| not attributed | 47 | 21 | 12 | 8 | |
| **nodes** | **821** | **827** | **821** | **486** | **270** |
| clients, of which heartbeats and vouchers were 33 | 125 | 127 | 121, of which the benchmark's own threads are 37 | 96, and 31 | 55 |
| controllers | not measured | | 26 | | 10 |

The machines differ, so the columns do not show what a change gained. [Frames without stacks](flat-calls.md) and [cheap saves](cheap-saves.md#what-saving-costs-on-full-cores) have such comparisons.

## Where the time goes with bound leaders

The full `peak` on 6 cores of a busy AMD guest, at about 3c926abf, in the 19 s before the kill. The host took 0.2 of those cores, and made all work about a quarter slower than on a quiet day.
Rows are the threads' own times. The leaders' is divided by a profile of two nodes.

| part | µs a plan |
| --- | --- |
| attempts, with the application and the codecs | 138 |
| ordinary calls, and interrupted threads | 29 |
| the store's write in those | 31 |
| replication in the loop's turn | 61 |
| arrivals, and other messages of threads | 41 |
| kernel sockets | 58 |
| links, timers and the scheduler | 47 |
| sleeping and waking | 21 |
| the collector's calls | 6 |
| **the nodes' leaders** | **433** |
| their logs | 59 |
| their collectors; compilers; other threads | 20; 14; 5 |
| clients, of which the benchmark's own threads are 27 | 93 |
| controllers | 21 |
| **all; the limit is 185** | **645** |

That is 4.96 cores, and 0.86 were idle. A node's leader ran for 42% of the time, waited for its core for 25%, and slept for the rest. Its log's thread waited four times as long as it ran.
A leader that waits less runs more batches, so this is not what a plan must cost: on 4 full cores, 7 nodes did the same rate at 445 µs.

The typical plan took 25 ms and the slowest 1% over 65. In an earlier run each of a plan's two saves took about 8 ms: 3.6 until its commit began, 1.4 for the commit, and two hops.
The slowest plans [met a collection](heap.md#a-cycle-within-touched-memory). After the kill the full rate was back in 5.7 s. In a like run the compilers had 15% of the nodes' time meanwhile, and new copies under 1%.

| in the way of | what | measured |
| --- | --- | --- |
| 5 cores | Collections cover half the time, and a plan that meets one takes 70% longer | p99 63 ms in one run, and 227 in one whose backlog lasted 13 s |
| 4 cores | The same, and a kill's backlog with nothing to spare | With 7 warm nodes and no fault, a p50 of 33 to 49 ms and a p99 of 100 to 140, under mixed settings |
| 6 GB | Each node allocates about 50 MB a second, and half the growth doubles its cycles | Growths of 512, 256 and 192 MB gave nodes of 930, 690 and 540 MB, whose collectors took 2, 4 and 4.5% of a core |

## Overload on 4 cores

From cold on 4 cores of an overloaded guest, 8 nodes ended 3,400 plans a second after 45 s, and 5,600 after 65. The optimising compilers had a fifth of the cores. One profile of 109e6ff6 in that state showed work that a steady load does not have.

| in overload | before | change |
| --- | --- | --- |
| The census went through every parked head, and on the origin through every thread, as often as it could | about 30 µs a plan on the nodes, and 10 on the clients | Heads in `wait` are a number for each origin, and threads that are away are in no list (`CensusHeads`) |
| A lane kept one spare chunk, and none that a large message had doubled | 7 KB a plan; under a steady load 2 to 3 KB | A busy lane moves its unacknowledged bytes to the front of one array, and keeps three spares |

Unit tests show that both are gone. Neither was timed alone. Among 4,000 nodes the counts take one entry for each origin with a waiter, and a lane has spares only after a backlog, until it is idle.

**Maps and lists are not twice as cheap as in 0.6.0.** With [such stops](attempts/stops-with-collections.patch), `peak` on 4 nodes at 4,000 a second took the nodes' carriers 485 µs a plan, against 578.
Those are single runs on full cores, in which both still compiled. Reading and writing the collections was about 25 µs of that, so what is left is the cost of any plan.
