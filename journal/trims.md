# Trimming a plan by its profile

## Problem

Six cores need a `peak` plan to cost a quarter less. We went through profiles of CPU and of allocation from the top, looking for steps to delete. **That gained 3%.**

## Method

Builds ran side by side in one cluster of 8 nodes, at 3,500 plans a second on 4 cores of an AMD guest, with 400,000 objects. The figure is a carrier's time, corrected for its node's share of the hot keys,
and it resolves about 1%. That cluster is near its limit: it did not hold the rate, and interrupts were late while it warmed up, with either build.

## What was kept

In two windows of 10 s, four nodes with the changes took 669 and 677 µs a plan, and four without them 689 and 697. An earlier cluster, with all but the last row, gave 675 and 663 against 693 and 676.
Both also had the first attempt below. Allocation fell from 39.9 to 37.1 KB a plan on the nodes, and from 5.8 to 5.2 on the clients. Whole clusters were not timed in turn.

No change was timed alone. The figures are those of its own methods, in one profile of both builds.

| change | µs a plan |
| --- | --- |
| A frame is not rewound for an exception that none of its handlers covers, so the JVM throws nothing there | about 4 |
| An interrupted waiter's exception is made directly, and not decoded | 3 |
| A caller's lines in a passed exception are decoded once for all | 1, on a client, across two runs |
| Segments and resident objects are found with no virtual call | about 5 |
| A head's records are copied straight into its baggage, and one cursor reads all that arrive | about 4, and 2 KB |
| A lane's chunks are linked, in place of a deque; `/proc` is read without a channel | about 3 |

## What gained nothing

| tried | result |
| --- | --- |
| Reading one field of each of a frame's objects when its return arrives | It took 4 to 5 µs a plan, and the code after it about as much less |
| [Reading every line of them when its thread begins](attempts/fetching-frames.patch), on 4 nodes at 5,500 a second | 1.01 of the first attempt |
| Prefetching for allocation with `prefetchw`; with `prefetcht0`; not at all | 1.01; 1.01; 1.00 |

**Wrong guess: that the JVM's `prefetchnta` drops new objects from the cache.** Objects that are made when a message arrives do seem to miss when its job runs, but they did so with each instruction.

**Wrong guess, for the third time: that a cold frame's misses can be overlapped.** Java has no prefetch, and a read that stands in for one holds up all that follows it.

## What the profile says

With large batches a plan still took the carriers about 400 µs. So [cold caches at each batch](cold-batches.md) explain at most 40% of the 670, and less at a higher rate.
Of the 364 µs in Java code, 130 fell on single instructions that each had over 0.2 µs, which suggests cache misses. The largest are the store's cells (20 µs) and the table of segments (12).

| not built | µs a plan | why |
| --- | --- | --- |
| Unix sockets between the members of one host | perhaps half of 88 | Only a cluster on one machine would gain, and the tests' partitions would miss them |
| A cheaper generator of load | up to 37 | Only the benchmark would gain |
| No acknowledgement from TCP at a read | 8 | The kernel sends one for each second small segment, and only another system call could put it off |
| The origin as the only tracker, among a few nodes | about 7 | A second way to find a head, and small tests would no longer cover the first |
| Quieter controllers | 2 or 3 | Of their 0.11 cores, 0.045 are Ratis's heartbeats, whose rate sets how soon a leader is replaced. Their own ticks and polls take 0.025 |
| One entry in the log for a write and its guests | about 10 | Not reached. A plan has about seven entries of guests beside nine records |
| A Java thread that serves several batches; jobs for interrupted heads | under 10 | Not reached. A plan starts about 2.5 virtual threads on the nodes |
