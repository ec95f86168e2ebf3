# Finding a slow method

In a trial, one of three carriers took 1.5 s over a quote, and nothing showed which: the only latency metric had no class or method.

## Own time

Latency by method alone would not have shown it either, since every caller of the slow method, and every thread that queues behind it,
is at least as slow. So a frame sums its time in onward operations, in monitors' queues and in `wait`, and what is left is its own. Three things had to be kept out of that:

- **Joins.** A planner that asks its carriers on three started threads makes no call while it waits, and would have ranked above the carrier.
  `LogicalThread.join` counts as onward. A wait for a `Future` still counts as own; the weaver's hooks do not tell it from a sleep.
- **Failovers.** An operation's clock runs from its first search for an owner. Timing from there would have given seconds of own time to
  whichever methods were called during a failover, so a call is timed from when its owner is found.
- **The slowest object's repeats.** A plain list of the slowest calls would hold one object twenty times. Each object and method has one place.

## Every call, not a sample

The old histogram timed one call in 32. Keeping that would have saved two clock reads a call and 28 bytes a frame, but would miss a
single slow call 31 times in 32. Recording allocates only for a method's first call in a minute, and for a new slowest call.

Measured with `peak` on 3 nodes and 3 vCPUs of a busy AMD EPYC guest, with data in memory:

| how | result |
| --- | --- |
| async-profiler on the nodes, 3,500 plans/s, 6,466 samples | 1.3% in the two hooks, with the older counters; 0.3% in the tables by method, 0.2% in the clock |
| CPU of all processes for 1,000 plans at 2,000 plans/s, five alternating runs of 15 s, with the timing taken out | 0.756, 0.763, 0.751, 0.860, 0.838 s |
| the same, as built | 0.776, 0.762, 0.777, 0.955, 0.932 s |

The medians differ by 1.8%, but like runs differ by 15% and more: other work on the machine rose during the last two pairs. The profile is the
better estimate. A first comparison at 4,000 plans/s was abandoned, since it filled the three cores.

## A hot key or a slow method

A second trial could not tell those apart: the slowest calls name an object, but not how often it was called. Counting only the objects in that
list would miss a hot one whose calls are all quick. The sampled rates of `weft locks` have no method and no time. So each method keeps
eight objects a minute by Space-Saving, weighted by time. Only the sums since an object got its place are shown, because the
algorithm's own estimates would give each of eight arbitrary objects an eighth of an even load. In a loop over 4,096 objects, where every call takes a place,
recording a call went from 25 to 68 ns (best of ten rounds; from 63 to 103 ns without the optimising compiler). It was not measured on a cluster.

## Metrics

Keys are never labels, as there are millions. Series are by member, like all others, so that a silent node dents no sum. With the usual 28 buckets, three
histograms would take 90 series for each method and node; they have 9 buckets, and the two other parts only a sum.
