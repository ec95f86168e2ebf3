# A core for each leader

**Problem.** At `peak` on 6 cores the nodes' leaders together waited for a core 1.2 s of each second, while a whole core was idle. And [a batch begins with cold caches](cold-batches.md).
Binding had been tried twice and not kept: it was lifted during each batch or left unbalanced, and the hosts were too busy to rank single runs.

## Method

One cluster runs at 7,700 plans a second. Every 2 s, a script draws each of six to nine settings anew, and the last 1.5 s count. Each window's figures are compared with the median of the ten around it, and all settings are fitted at once, with outliers weighed down.
So a busy host's drift cancels out, and three minutes resolve about 5% of a p50 and 8% of a p99. A plan's way out and its way back are timed apart, since seconds lie between them. The figures are of the way out.
[The rig](attempts/random-windows.patch) is of an AMD EPYC guest whose other cores were full. Its kernel has EEVDF and a tick of 4 ms.

## What each setting does

Changes in percent, of p50 and p99. The first three columns have 5 cores, and were bound by the script.

| setting | all processes in one session | each in its own, as in a local cluster | the same, with 7 nodes | the product on 6 cores; with 7 nodes |
| --- | --- | --- | --- | --- |
| **each leader is bound, and the cores are evenly loaded** | -32, -49 | -15, -23 | -5, -12 | with the next row: -18, -18; -14, -13 |
| **a leader pre-empts nobody (`SCHED_BATCH`)** | -8, -18 | -9, -10 | -6, -8 | |
| bound only to a core that is then under 60% full | | | | -19, -46; +7, +5 |
| the collector on its leader's core | | -5, -11 | +14, +10 | |
| the log's thread there | | +1, +11 | | |
| the collector and the compilers in `SCHED_IDLE` | +8, -5 | +3, -5 | | |
| with slices of 0.1 ms; of 40 ms | | +8, +25 | +1, +7 | |
| slices of 0.1 ms for the log's and the clients' own threads | +22, +6 | | | |
| batches of 0.7 ms, not 3 | -27, -31 | +4, +7 | | |
| gaps of at most 1 or 1.2 ms | -14, +8 | -8, +1 | -2, -5 | |
| commits closer together | +7, +21 | 0, +6 | 0, +6 | |
| a collector that runs for a quarter of the window | +67, +100 | +22, +15 | +36, +41 | +16, +20; +35, +52 |

Binding also saves 4% of all CPU. It would be 15% of the leaders' at equal gaps, but a leader that waits less shortens its gap. A first look at 4 cores, which were full, showed no gain. So a leader that hardly sleeps is freed, and so is one with a backlog.

**Wrong guess: that one session would let the low ranks work across processes.** They do, and the compilers then starve: that cluster took twice as long to warm up.

## Shorter gaps

With binding in the product, the gaps were drawn again. The usual gap is 3 ms for each unit of waiting, up to 2 ms. Changes in percent, of p50, p99 and CPU. On 6 cores half the windows had 7 nodes, and on fewer cores all.

| setting | 6 cores, 92 windows | 5 cores, 50 | 4 cores, 35 |
| --- | --- | --- | --- |
| **1.5 ms for each unit, up to 1.2 ms; chosen for a bound leader** | -21, -16, +5 | -31, -23, +6 | -36, -13, -1 |
| the same, up to 2 ms; on 4 cores 1.6 | | -13, +10, +8 | -22, +17, -1 |
| the same, up to 0.8 ms | | | 0, +10, +6 |
| always 1.2 ms | -5, -14, 0 | -8, -10, -1 | |
| always 0.7 ms | -18, -2, +5 | | |
| commits two gaps apart, not four | -6, -7, +1 | 0, -1, +2 | +6, +12, 0 |
| the usual scheduling class | +1, -6, 0 | +1, +5, +5 | |
| binding at all | | | -18, -33, 0 |
| a leader is freed during its own collection | +14, +47, 0 | | |
| before its collection it claims half a core more | +9, +8, 0 | | |
| one core is left to the other threads | +15, +22, -3 | | |

The limit matters more than the slope: in a collection the gaps widen, batches grow, and leaders wait longer still. The batch class is no clear gain once leaders are bound. It stays as the mark of what a leader has started.

## The design

| question | answer | why not otherwise |
| --- | --- | --- |
| Who gets which core? | Each process writes its core and its load into a shared file, and takes the core with most room | Locks alone know no loads, and would put three nodes beside a core with two clients. `/proc/stat` blurs them, since free threads fill every gap |
| Do all count alike? | A leader counts a lighter one by the cube of their ratio, and the lighter one then makes way | Three nodes on one core would never move to a core with a node and two clients |
| And if another program fills a core? | A leader that waits for 45% of its time, and 15% more than the table explains, leaves for 2 s, and twice as long each time. Its row keeps others from taking its place | Such a core looks empty in the table. A fifth unexplained was the first rule, and freed most leaders: logs, collectors and wake-ups cost a lone one that much |
| How many processors does the application count? | All, by `-XX:ActiveProcessorCount` | The JVM would ask for the calling thread's |
| What of threads that the leader starts? | They inherit its class too, by which the next look finds and frees them | `Thread` is loaded too early to be patched |
| And processes? | `ProcessBuilder` is patched to free all first | A child may count its processors at once |

To bind only during the sleep needs none of the last three. But it took 14 µs a plan, and did not shorten a batch.

**Cost.** A member that is not crowded has none. A crowded one wakes once a second while it is idle. While it is busy it makes about 40 system calls three times a second, whatever the cluster's size.
A crowded JVM no longer notices if its cores or its quota change while it runs.

## What a review has found

- After `chrt --all-tasks` on a running node, its leader kept its one core for ever. It is now freed, and keeps the operator's class.
- Ties between cores went by the thread's ID, which is the same in containers that share cores but no table. They now go by chance. No test shows that.
- By the code: a native library that asks for its thread's cores may find one, and a process that native code starts keeps that core.
- Another user's file, or junk in the table, only ends or misleads the binding. An application's own JVM is never bound.

## The compiler's options, once more

Each node of one cluster had its own, on 5 cores. The figure is its leader's time for each thread that it ran, over a plain node's, and resolves about 2%.

| options | leader | optimising compiler, s |
| --- | --- | --- |
| a crowded node's | 1 | 9.6 |
| a heap under 4 GB, so that references need no shift | 1.02 | 9.6 |
| wide references | 1.01 | 9.8 |
| the usual headers | 1.02 | 10.5 |
| no unrolling, peeling or AVX-512 | 1.01 | 9.4 |
| more prefetching of allocations, for writing | 1.03 | 9.9 |
| trap limits of 1 | 0.97 | 11.0 |
| and inlining of 9, 100, 700 at sites that 30% of calls reach | 0.98 | 16.3 |

Limits of 1 with inlining of 9, 150, 1000 gained about 4% in another cluster, for 22 s of compiling. The hot code already lies on large pages, within 6 MB.
**So half the instructions are not half the time.** A leader waits for memory, and those options do not change which lines it touches.

## The clients and the controllers

Neither was changed, since no part of either is worth 1% of a plan. One profile on 6 cores, in percent of each process.

| part | the driver, 0.40 cores | the other client, 0.27 |
| --- | --- | --- |
| the benchmark's own thread, with its starts of threads | 24 | 33 |
| sockets and sleeping | 11 | 19 |
| the rest of the loop's turn, with 7 on the driver for watching its parked threads | 22 | 14 |
| threads that were not interrupted, with 4 for thawing on the driver | 17 | 23 |
| those that were, with 6 for their traces | 10 | 3 |
| the collector, for 35 objects in each parked thread | 12 | 3 |

The controllers take 0.12 to 0.15 cores in about 700 switches a second, of 200 µs each. Half is their two loops, and half Ratis with gRPC. Fewer wake-ups would lengthen a failover.
Of a controller's 175 MB, 75 are the class cache and the JVM, which the three share, and 22 its heap.

## Through a kill

The full `peak`, with default settings. The first four rows ran alone on a quiet guest, and the others on a busy one. Bold is held. Each build also has other work on the call path.

| build | cores | p50, ms | p99 | CPU, µs a plan |
| --- | --- | --- | --- | --- |
| ab388a69, unbound, for 30 s | 6 | 39, 56, 72 | 98, 172, 259 | 704, 676, 710 |
| edd26101, bound, for 30 s; the host starved the second | 6 | 22, 51, 23 | **49.7**, 238, **48** | 568, 696, 564 |
| 101b203e, with shorter gaps | 6 | 21, 17, 17 | 52, **39**, **38** | 656, 626, 616 |
| the same | 5 | 32, 24, 25 | 89, 61, 58 | 581, 578, 569 |
| 3c926abf, which leaves a stranger's core | 6 | 25, 18 | 65, **44** | 627, 587 |
| the same | 5 | 32 | 91 | 575 |

Only a unit test shows that a leader leaves a stranger's core. In a real cluster, leaders also left theirs while the compilers filled the cores, and not under the warm load on 6 cores. Whether they do on 5 was not looked at.

## Three series on an idle guest

`bench peak --rate 7700 --kill-node --seconds 30` on 6 cores, three runs each. The first two rows ran in turn, and the host starved their last two rounds, for 12 to 45 s.

| build | p99, ms | µs a plan | held |
| --- | --- | --- | --- |
| ab388a69, before any of this | 98, 172, 259 | 704, 676, 710 | none |
| edd26101, with bound leaders and resting frames | 49.7, 238, 48 | 568, 696, 564 | two |
| 101b203e, with the narrower gaps | 52, 39, 38 | 656, 626, 616 | two |
| 65dcc191, whose leaders also leave a filled core | 63, 45, 44 | 672, 651, 640 | two |

The last row is worse than the one before it. They did not run in turn, so whether leaving a core or the host is the cause is not known.
