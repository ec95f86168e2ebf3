# Collecting in turn

## Problem

On 8 cores `peak` missed only its p99, also with no fault. [Most slow plans met a collection](rhythm.md), so we matched each plan's times with every process's cycles.

All figures are from 4 cores of a busy AMD guest, with no kill. Unless they say otherwise, they are of 4 nodes with 1,000,000 objects at 3,850 plans a second, which gives each node the full load's share.

| cycles under way | share of plans | p50 in four runs, ms | p90 |
| --- | --- | --- | --- |
| none | 65 to 69% | 17, 17, 19, 21 | 23, 24, 25, 32 |
| one | 27 to 31% | 20, 21, 24, 26 | 30, 30, 34, 42 |
| two or more | 1.5 to 4% | 30, 27, 29, 36 | 53, 40, 46, 62 |

The second and fourth runs also tried the kernel's settings below. A second cycle mostly adds more than the first, and overlaps are just common enough to set the p99.
Random delays keep nodes from collecting in step, but not from meeting by chance.

## What a cycle is

A node allocates 46 MB a second, and keeps 670,000 objects. Its cycle takes 200 to 260 ms of a core: half for marking, a sixth for copying and 30% for updating references.
At a niceness of 10 the collector still has a core to itself: it waited for a seventh as long as it ran, and the carriers for over a quarter.

| the node's carrier | busy | of which the collector's calls |
| --- | --- | --- |
| between cycles | 43% | |
| in marking | 54% | 8%, for the barrier's queue and for entering methods |
| for 40 ms after marking | 69% | about 20%, for entering methods and for load barriers |
| in copying and updating | 59% | 4% |

## What was chosen

- **Turns.** Processes that may run on the same cores lock a byte of one file while they collect. The controllers could give turns too, but they do not know who shares cores. Slots by the clock would need the number of processes.
- **Touched memory is filled again.** A heap keeps its largest size, yet most cycles came well before that, because of the random delay and because rests follow the last cycle's length.
- The random share of the growth went from 75-100% to 70-90%, which leaves room for the wait. So a heap that only doubles, as a large one does, collects up to a tenth more often.

Both together, on 8 nodes with 400,000 objects at 2,600 plans a second, old and new in turn:

| | before | after |
| --- | --- | --- |
| plans that meet two cycles | 11, 9, 6% | under 0.1% |
| cycles in 50 s | 76, 87, 84 | 54, 54, 57 |
| p99, ms | 94, 81, 79 | 76, 73, 72 |
| p99.9 | 180, 111, 116 | 109, 92, 91 |
| p50 | 39, 38, 39 | 42, 41, 40 |
| CPU, µs a plan | 1,229, 1,226, 1,237 | 1,262, 1,284, 1,245 |
| resident, GB | 6.2, 6.1, 6.0 | 5.8, 5.8, 5.8 |

The first two runs of the old way were of a build a few commits older. The collectors took 0.12 cores for 0.17, so the higher p50 and CPU are unexplained.

Turns alone took the plans that meet two cycles to 0.2% and to 0, in two runs on 4 nodes. Filling touched memory then took a node's time between cycles from about 9 s to 10.5, and the driver's from 7 to 10.

## What gained nothing

| tried | result |
| --- | --- |
| `SCHED_IDLE` for the collector and the optimising compiler | Cycles took 380 ms for 220, and still added 4 ms to the p50. A process cannot leave that class again, so full cores could starve it |
| A kernel time slice of 30 ms for those two, so that a carrier pre-empts them | p50 23.7 ms against 24.5, and p99 56 against 49, alternating in one cluster |
| And 0.1 ms for the log's thread, and 0.7 for carriers | The log waited half as long for a core, and the carriers longer. p50 was 2.2 and 1.3 ms lower in two runs, and the same in a third, whose carriers slept bound to their cores |
| 0.2 ms for all but those two | p50 27.0 against 24.5 |
| Copying only regions that are 90% garbage | The cycle was as long, and left 284 MB for 105 |

**Wrong guess: that carriers wait behind the collector for the kernel's tick of 4 ms.** Those rows would have shown it.

## The crowded compiler, again

One run, in which each node had its own options. The carrier's time is over a plain node's, and resolves about 3%.

| options | carrier | optimising compiler, s |
| --- | --- | --- |
| [as chosen](compiling.md) | 1 | 6.0 |
| Inlining of 12, 200, 1800, but only at sites that 15% of calls reach | 0.96 | 14.0 |
| Trap limits of 1, and inlining of 6, 60, 1000 | 0.92 | 7.4 |
| No profile of argument types, no strip mining, and more prefetching | 0.99 | 5.9 |

The third row was not tried through a kill, which is what limits of 0 are for. So the options stay.

## What is left

- **Allocation is flat.** Of 48 KB a plan on the nodes, encoded states and calls are 10%, sets of records 9%, guests' pages 6%, frames 5% and segments 4%. On the driver a fifth was streams over empty lists at each start, which are gone.
- **So are live objects.** The largest groups on a node are 55,000 names with their arrays, of which some 26,000 could be shared, and 55,000 `SavedLocals`. A driver keeps about 35 objects for each thread.
- **Memory.** A node's 1.2 GB were 716 MB of heap, for 90 live, and 266 of copies. The goal of 8 GB needs half the growth, and so half the allocation if cycles are not to double.
- **`Pacer` widens its gap during a cycle.** Behind a slower filter, the way back from a quote took 16.5 ms at p90 in a cycle, against 19.0. That was not tried through a kill.
- **Syncs.** All nodes' syncs at times took 15 to 40 ms together, in one run every 5.1 s. Other work shared the disk, and the file system's journal is the suspect.
