# A batch begins with cold caches

## Problem

A `peak` plan cost the nodes' carriers about 660 µs, and [three](call-path.md) [passes](flat-calls.md) over the call path had gained little. We meant to find whole steps to delete.
But the [profile](cost.md) was spread over 1,640 compiled methods, and no such step had over 3% of it.

| a step that might have gone, with all that it calls | µs a plan on the nodes, under the profiler |
| --- | --- |
| Checking the lease, the voucher and the dependencies around each wait | 20 |
| Encoding the state at a release; finding its difference | 14; 4 |
| Finding segments in their table | 14 |
| Reading an object from the store; making its body; dropping it | 10; 7; 2 |
| Reports to trackers | 11 |
| Receiving blankets and vouchers | 6 |
| Timing each call | 7 |
| Reading the clock | 6 |
| Reading the leader's wait for a core from `/proc` | 4 |

In two runs the carriers took 2.35 cores at 3,000 plans a second, and 2.32 at 3,500, where they ran a tenth fewer batches. That suggests that most of the cost goes with the batch, as [wider gaps](rhythm.md) do.
Each one runs nearly all of those methods once or twice, after other processes have had the core.

Nothing on this page is in the product. Unless it says otherwise, figures are from 4 cores of a busy AMD guest, which has no hardware counters. Its kernel sees one cache for all cores, and so moves threads freely. Yet a cache line took 230 to 280 ns from one core to another.
A dependent read took 4 ns within 512 KB, 19 within 2 MB, and 98 to 160 from 4 MB up.

## What gained nothing

Each node of one cluster had its own options, at 3,000 or 3,500 plans a second. The figure is its carrier's time over a plain node's, corrected for its share of the hot keys. This resolves about 3%.

| tried | carrier |
| --- | --- |
| Throwing away all compiled code and profiles once the load had begun | 1.01 |
| Inlining 12 deep in place of 4 | 1.03 |
| Both | 1.00 |
| Traps in place of the quick exceptions (`-XX:-OmitStackTraceInFastThrow`) | 1.03 |
| No unrolling, peeling or vectors in loops | 1.00 |
| Inlining only methods of up to 20 bytes | 1.15 |
| Inlining hot methods of up to 150 bytes; of up to 325. The compiler then takes two and three times as long | 0.97; 0.97 |
| The JDK's limits on traps | 0.99 |
| Those, and the inlining of a member that is not crowded; still compiling after 50 s | 0.93 |
| Prefetching 512 bytes ahead of allocation | 1.00 |
| [Counting calls 128 at a time, retracting reports 32 at a time, and a cheaper read of `/proc`](attempts/chores-in-bulk.patch), on four nodes of eight. Those parts fell from 13 µs to 11 | 1.01 |
| The serial collector; G1 | 0.95; 0.98 |

**Wrong guess: that code compiled while the objects are made has the wrong profile for the load.** [Compiling](compiling.md) named that suspect, and the first row clears it.

## Staying on one core

The ways alternated in a running cluster, in windows of 5 or 6 s. CPU is of nodes and clients, in µs a plan, and latencies are in ms.

| 8 nodes at 3,500 a second; each window | CPU | p50 | p99 |
| --- | --- | --- | --- |
| first run: the kernel chooses | 931, 951 | 41, 50 | 115, 120 |
| each node's carrier has a fixed core | 897, 901 | 41, 40 | 70, 66 |
| so have the clients' | 828, 813 | 36, 36 | 64, 70 |
| second run: the kernel chooses | 947, 922 | 54, 39 | 151, 74 |
| all carriers have fixed cores | 892, 761 | 46, 33 | 81, 56 |
| so have the log's and the clients' own threads | 941, 742 | 53, 34 | 101, 58 |
| bound only while it sleeps | 925, 833 | 66, 41 | 178, 75 |
| the same, but freed once when it wakes 0.5 ms late on average | 878, 795 | 52, 38 | 109, 93 |

The second run's first windows were still compiling. Eight nodes fit four cores evenly, which flatters fixed cores. So the next run had five.

| 5 nodes at 4,500 a second; median and range of four or five windows | CPU, without the compilers | p50 | p99 |
| --- | --- | --- | --- |
| the kernel chooses | 645 (605 to 684) | 31 | 68 (50 to 104) |
| bound while it sleeps | 568 (491 to 611) | 30 | 63 (52 to 182) |
| and freed once at 0.5 ms | 574 (571 to 604) | 33 | 72 (59 to 167) |
| and freed once at 0.2 ms | 576 (538 to 598) | 31 | 63 (57 to 95) |

Part of that gain comes from a sixth fewer switches, since a leader that waits for its core widens its gap. The last run had the finished code, and shuffled the order.

| 8 nodes at 3,500 a second; median and range of seven windows | CPU, without the compilers | p50 | p99 | carriers' moves for each plan |
| --- | --- | --- | --- | --- |
| the kernel chooses | 873 (849 to 888) | 48 | 89 (63 to 137) | 0.40 |
| bound while it sleeps, and freed once at 0.3 ms | 814 (723 to 854) | 41 | 85 (64 to 109) | 0.06 |
| freed at 1.5 ms | 821 (793 to 863) | 44 | 80 (73 to 132) | 0.04 |
| at 0.3 ms, with `SCHED_BATCH` so that no carrier pre-empts another | 828 (814 to 855) | 45 | 91 (73 to 138) | 0.06 |

An earlier run in a fixed order, with three usable windows of each, showed a gain of only 2% from the binding, and 5% more from `SCHED_BATCH`. Its first windows were still compiling.

[That code](attempts/waking-on-the-same-core.patch) binds the leader only while it sleeps. The application runs on the same thread, and if bound would count one processor and pass that on to its threads.
Its system calls took 14 µs a plan.

## Why it was not kept

The full `peak` through a kill, on a quiet machine, in three runs each:

| | CPU | p50 | p99 |
| --- | --- | --- | --- |
| 8 cores: the kernel chooses | 833, 846, 839 | 23, 24, 22 | 59, 58, 50 |
| bound while it sleeps | 732, 773, 745 | 25, 31, 28 | 54, 69, 70 |
| 6 cores: the kernel chooses | 691, 703, 676 | 41, 42, 35 | 134, 149, 99 |
| bound while it sleeps | 627, 654, 636 | 44, 52, 49 | 150, 147, 158 |

It saves up to a tenth of the CPU, but a leader waits for its core while others are idle, and latency decides whether a rate is held. On 6 cores the full rate came back after 12 to 18 s, against 8 to 12.

**Wrong guess: that shorter gaps would turn the saved CPU into lower latency.** They gave the CPU back and gained nothing. These are medians of six or eight shuffled windows, on the busy guest.

| binding | gap for each unit of waiting, and its limit, in ms | CPU | p50 | p99 |
| --- | --- | --- | --- | --- |
| 5 nodes at 4,800 a second: none | 3, 2: as in the product | 641 | 41 | 129 |
| none | 1.2, 1.2 | 677 | 41 | 131 |
| freed once at 0.3 ms | 1.2, 1.2 | 646 | 39 | 127 |
| freed once at 0.12 ms | 1.2, 1.2 | 649 | 40 | 134 |
| freed once at 0.3 ms | 0.6, 0.7 | 663 | 40 | 138 |
| 4 nodes at 3,850 a second: none | 3, 2 | 711 | 28 | 64 |
| each node sleeps on a core of its own | 3, 2 | 676 | 27 | 70 |
| the same | 1.2, 1.2 | 744 | 25 | 58 |

| not built | why |
| --- | --- |
| Fixed cores where several nodes share each, as on machines of 2 cores with 4 nodes | It alone gained both CPU and latency, but in four windows with no kill. With a kill on 6 cores it gained nothing; see below |
| Reading the hot code ahead at the start of each batch | Only a profiler knows which lines are hot |
| No reports to trackers among a few nodes | The broadcasts in their place would cost about half as much, by the profile |

## Fixed cores and shorter gaps, through a kill

The full `peak` ran as four clusters side by side, on an older EPYC than above. A script bound the carriers from outside, and evened out their load each second.
These are single runs, and only those of one round compare. The guest's CPUs together waited 376, 86 and 14 s for the host's in the three rounds. No run held the rate.

| round | cores | variant | CPU | p50 | p99 | slowest error, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 8 | the defaults | 831 | 84 | 672 | 1.6 |
| | 8 | half the gap | 852 | 84 | 603 | 1.8 |
| | 6 | the defaults | 708 | 402 | 4,719 | 2.0 |
| | 6 | half the gap, and each carrier bound to one core | 738 | 2,152 | 6,128 | 1.9 |
| 2 | 8 | half the gap, and each node's carrier bound to a core of its own | 917 | **28** | **82** | 1.9 |
| | 8 | capped gaps, and more guessing | 849 | 34 | 271 | 2.4 |
| | 6 | the same | 715 | 70 | 3,551 | 4.5 |
| | 6 | capped gaps, and each carrier bound to two cores | 715 | 148 | 2,509 | 1.8 |
| 3 | 8 | capped gaps | 873 | 41 | 99 | 1.9 |
| | 8 | and each carrier bound to two cores | 849 | 41 | 154 | 2.0 |
| | 6 | capped gaps | 736 | 102 | 2,171 | 2.6 |
| | 6 | gaps of up to 1.5 ms, commits two gaps apart, more guessing, and each carrier bound to one core; one violation, with a cancel of 201 ms | 719 | 94 | 4,846 | 4.5 |

Capped gaps are at most 0.9 ms on 8 cores and 1 ms on 6, with commits three gaps apart. More guessing means trap limits of 1, and inlining of 6, 60, 1000.

- **More guessing loses at the kill.** On 6 cores the optimising compilers then took 0.12 to 0.15 cores, against 0.03 to 0.04, and the slowest error nearly reached its limit.
- **Binding helped only where each node had a core to itself.** It was not built. The application runs on the carrier, so it would count one processor, and pass the binding on to its threads.
- **The optimising compilers are still at work when the window opens.** They took 0.12 to 0.17 cores in its first 18 s, and 0.02 to 0.04 in its last 30.
- **The log's threads wait for a core three to seven times as long as they run.** On 8 cores that is more waiting than all nodes' carriers do.
- **Collections are not the whole tail.** With capped gaps on 8 cores, plans that met no cycle had a p99 of 86 ms, and the others of 111.

Two more runs drew six settings at random every 2.5 s: the gap, the commits' spacing, the batch's length, binding, the alert for urgent threads, and the threads' ranks and slices.
**That method fails on a busy host.** The clusters fell seconds behind, and each window inherited the last one's backlog, so latency ranked nothing.
Of the ways to bind, only one clearly shortened a node's mean batch each time. The figures are in ms.

| | 8 cores | 8 cores, starved host | 7 cores, starved host |
| --- | --- | --- | --- |
| the kernel chooses | 1.37 | 1.88 | 2.28 |
| bound to its own core while it sleeps | 1.40 | 1.72 | 1.75 |
| bound to it all the time | 0.87 | 1.30 | 1.61 |

So the defaults stay. What is worth building next is a lasting binding that is lifted before code that could count the processors or start a thread.
