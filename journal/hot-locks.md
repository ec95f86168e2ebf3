# How long a hot lock is held

## Problem

`hot` saturated near 11,000 plans a second, where its hottest lock is held all the time. `plan` missed 32,000 by its p99, with cores to spare. By calculation
its hottest lock is then held most of the time too, since a hop waits for a whole batch.

All figures are from 3 nodes on 4 cores of an AMD guest whose other cores were busy. Unless it says otherwise, the ways alternated every 2 s in a running cluster. **The noise is large**, so ranges are given.

A hop of an urgent thread took 144 µs from its sending until it was read, and 54 until it left again. Half of the first figure came from the hops that took over 100 µs.
The longest holds took 60 ms in seconds when no batch took over 12. We took those for waits in the next tier's queue.

## What was chosen

- **A polling leader gives way.** It calls `sched_yield` between polls, and polls until it waits for a core half as long as it has one. Before, it polled only with no gap at all.
  A leader that slept had a gap of 0.3 ms even with a third of the cores idle, and so never began to poll.
- **A thread that holds others up goes early in the next queue,** as in databases that schedule locks by their dependants. Java promises no order. Each thread lets at most two in just before it, so none starves.
- **A thread that queued alone is urgent too,** if that monitor has had a queue before. Without that condition every retry after a crash would be, since it queues behind its dead attempt.
  The condition was added after the runs below.

`hot` with 100,000 objects, at 4,500 plans a second. These are medians of five or six windows, of the hottest lock's holds while it had a queue.

| the leader | order of arrival: hold, µs | plans over 20 ms | going early: hold | over 20 ms | CPU a plan, µs |
| --- | --- | --- | --- | --- | --- |
| as before | 1,523 (1,021 to 1,717) | 2.1% | 1,337 (1,064 to 2,250) | 2.6% | 530 |
| polls despite a small gap | 1,575 (1,335 to 3,100) | 17% | 1,303 (1,286 to 2,059) | 5.5% | 590 |
| always polls | 1,790 (1,186 to 1,977) | 30% | 1,458 (940 to 2,357) | 11% | 670 |
| always polls, and gives way | 1,070 (666 to 1,796) | 2.3% | 1,049 (884 to 1,254) | 1.9% | 650 |

At 5,500 a second the first and last rows had holds of 1,673 and 1,134 µs, and 9.2 and 2.7% of plans over 20 ms. Going early made the last 941 and 3.6%.
Counting lone queuers then gave 0.6% in one set of windows, and 12% in a set that also had larger bounds for sets. So **only giving way is clear by itself**; going early shortened the hold in all five pairs, but within the ranges.

`plan` with 500,000 objects at 11,000 a second, with all three changes. These are medians of twelve windows each, some of them under a profiler.

| | hottest lock's hold, ms | mean latency, ms | plans over 50 ms | CPU a plan, µs |
| --- | --- | --- | --- | --- |
| before | 9.3 | 22 | 5% | 255 |
| after | 5.2 | 13 | 2% | 295 |

The finished code then ran in turn with a4c44a5f, on `hot` with 600,000 objects, a warm-up of 20 s and windows of 8. Some fixes to faults also lie between the two. No run had a violation.

| plans a second | p99 before, ms | p99 after | CPU a plan before, µs | after |
| --- | --- | --- | --- | --- |
| 4,500 | 838, 33, 16 | 45, 19, 16 | 481 to 556 | 729 to 737 |
| 6,000 | 852, 256, 314 | 44, 22, 25 | 440 to 448 | 558 to 569 |
| 7,500 | 10,445, 7,635, 8,131 | 805, 147, 44 | 435 to 550 | 456 to 461 |

The price is the CPU of polling, on cores that would be idle.

## What failed

| tried | result |
| --- | --- |
| Polling more, without giving way | See the first table. Sets passed their bound of 16 KB 79 times a window for once, so the log's thread was probably waiting behind the leader |
| A bound of 64 KB for sets | A sixth as many waits, and holds of 1,011 µs for 941 |
| Reading the sockets every 0.1 ms within a batch | `plan` at 12,000: holds of 5.9 ms (3.1 to 19) for 6.6 (4.4 to 9.4) |
| Batches of at most 0.25 ms while an urgent thread is expected | 5.0 ms (3.0 to 39). It deserves a run on quiet cores |
| Polling however short cores are | 4 nodes in overload ended 4,150 plans a second, for 3,450 with the limit and 2,550 before. But the order was fixed, and backlogs carried over. Not kept, since it takes all of a shared machine |

## The stall

In every run on 8 nodes, `hot` stalled once after about 300,000 plans. On 3 nodes, which each log everything, the same bytes are reached after about 100,000. **That is when the first compaction begins,** within 60 ms on all nodes.
In one run the second before had holds of 0.6 ms and no plan over 16 ms. That second had holds of 1.6 ms, one of 61, and plans of 162.

A warm chunk takes 0.2 ms. The first took 2 to 19 ms, and several of the next forty took 2 to 8. Each node's compilers worked for 320 to 340 ms in that second, and about 100 in the next.
The JDK's sort and its caller were 150 to 220 ms of that. Buckets are now sorted by bins, whose code took 90 to 125 ms to compile, so **the burst is smaller but not gone**.
The stall was not traced on 8 nodes.

| wrong guess | why |
| --- | --- |
| Placement by load | The hottest key has about 1% of all writes, so no shard of 64 is hot. In `peak` on 4 nodes none moved |
| That the code only had to be linked and run once | [A tiny log, compacted at the start](attempts/warming-up-compaction.patch), took half a second. The first real chunk then took 3.0 and 3.5 ms, against 3.6 on a node without it, and the later spikes stayed. They are about one slice of the kernel's scheduler, so the compiler's thread probably takes the leader's core |
| Chunks of 16 KB in place of 128 | Alone in a new JVM, the first took as long, and a warm scan half as long again |
| A threshold of 1.33 to 1.55 times the live data, different on each node | The log grows by whole files, and three nodes still began within 0.7 s |
