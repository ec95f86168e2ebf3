# Slow machines

**Problem.** A plan visits eight machines. With five of 100 starved, p99 went from 448 ms to 1,002. One node of five that stood still for 300 ms in each 600 gave a p99 of 334 ms, against 9 once it was dead.
And a machine whose host withheld little [fell behind at a hot key](full-size.md#why-the-last-were-last-one-slow-machine-collapses), and gathered 55,000 threads. [The manual](../docs/internals/slow-nodes.md) has today's rules.

## What to measure

| option | verdict |
| --- | --- |
| Steal time and cgroup throttling, from `/proc` | Not built. It misses a stop signal, another process, a slow processor and a hot key |
| The lease loop's lateness | Not built. The kernel wakes so light a thread at once, while it starves the main loop |
| Callers time their callees | Not built. A call's time includes its onward calls and locks, and its answer may come from a third node. It would see a slow network, which we do not |
| **A timer of the main loop, its queues, and its time on a core** | Built. One measure sees every cause, and the time on a core tells a slow node from a hot one |

The reports are sums. After a stop both loops wake at once, and the lease loop may renew before the main loop has its new sample. Half of the samples could be lost so.

## How to judge

A first design marked a machine whose time was withheld in four of its last eight half-seconds. That misses any rhythm with under one stop a second. A running sum of the excess finds them all, the worse ones sooner.

Judging by queues alone moves work in a cluster that is merely full. Callers that wait for their answers gather at whichever node is slowest by a hair, and the others' queues are then empty. So the other nodes must also be idle for half of the time.

What the model (`Fleet`) and the real runs changed:

- **A node that inherits a hot shard inherits its backlog,** and was marked as behind while it worked that off. A queue that shrinks now counts for nothing.
- **Two nodes on probation hid a third that had fallen behind,** since the three were too many. With slowness that wanders, the quarter would fill with healthy nodes. Those now make room.
- **The age of the lobby's oldest call said 1.6 s where the mean wait was 0.3.** It is now the mean of those that are let in.
- **With two slow nodes of five, some shards had both as voters,** so each of their saves still waited. One copy now moves. It goes home afterwards, or wandering slowness would give each node ever more partners.
- **On full cores one node stood still for 15% of the time,** and was allowed 14. So one that is queueing for a core in a full cluster is now allowed more. A stopped process does not queue.
- **A node that had restarted 15 s before was marked slow,** in a `weft check` on far too few cores. A cold process now has 30 s in a full cluster. That run was not repeated.
- **Letting a stalling node hand over without the balancer's pace** took the place of its eviction in every seed of `straggler_goes_on`. That was taken out again, since a real hand-over needs several of its moments of running. Only a marked node skips the pace.

The ring gives a machine's nodes different partners only from 64 machines on. Two machines that are lost at once then stop some shard four times as often, and a quarter as many. The gain is modelled only: with 40% more load, a p99 of 370 ms for 1,290.
Of 100 machines, one shares shards with 16 others in place of 4. Only a first placement uses the ring, and a log of 0.6.0 keeps the old order.

## What a review has found

`PlacerStormTest` mixes kills, drains, stops and verdicts while moves are under way. It found two faults of `Homes`, which are mended:

- **A home that was noted in an outage could have two copies on one machine.** The shard rightly never went back, but its nodes were owed those copies for ever, and so got too few others. Six nodes ended up to 8 copies apart. Such a home is now forgotten.
- **With a zone away, a copy that went home could land on the machine of another.** Only zones were counted.

Of 900 storms, two still end with copies 2 apart, and no home left: seed 63 of 6 nodes on 2 machines, and seed 74 of 8 on 4. Nobody has looked why.

## Measured

All on 3 cores of a busy guest, one run each. Cold code made the calm figures worse than the later ones. No thread failed, and every counter was right.

| case | marked after | p99 before the relief, ms | after it |
| --- | --- | --- | --- |
| 1 of 5 nodes stops for 300 ms in each 600; 1,500 plans a second | | | 14.5, against 13.1 once it is dead |
| the same at 3,000 a second | | 348 over the first 30 s | 35.6, against 33.5 |
| 2 of 5 stop together for 100 ms in each 200; 2,000 a second | about 5 s | | 16.7, against 19.9 once one is dead |
| 2 of 5 stop for 150 ms in each 450; 1,200 a second | 5 s | 385 to 790 | 13 to 116 |
| 1 of 6 stops for 100 ms in each 200 | 4 s | 200 to 775 | 121 |
| 1 of 6 stops for 400 ms in each 900 | 5 s | 434 to 451 | |
| 1 of 6 shares its core with 20 spinning processes | 9 s, of which it kept up for 6 | 1,800 to 4,200 | 23 |
| 3,000 threads call one object flat out, beside 800 plans a second | behind, after 14 s; the cold cluster was too busy at first | 133 to 341 | 79. The hot shard stayed, and seven made way |
| `peak` on 8 nodes at more than the cores carry, cold, through a kill | never | | |
| `peak` on 5 nodes that were 90% busy, each bound to a core, through a kill | never; one stalled for 15% of the time | | |
| `weft check` with blips and kills, on 5 nodes | twice: a node that had blips, and the cold one above. Nothing was lost or wrong. Much was late, as it was before this work | | |
| eleven test classes, three at a time | only the node that one of them stops | | |

## At 4,000 nodes

| what | cost |
| --- | --- |
| a busy member | 20 timers a second, each with one read of `schedstat`; an idle one none |
| a renewal | about 20 bytes more, so 160 KB a second into each controller |
| the leader | one look a second, at 4,000 nodes, with three sorts |
| verdicts | at most one entry of the log a second, which all share, and pardons once in 5 s. Each changes its nodes' lines, and then two or three times those of 8 shards for each node |
| each member, for each such epoch | one look at every shard, as for any change of a node, and one sliced scan of its threads for new trackers |

## To run on 100 machines

None of this has run on more than one machine. Use 400 nodes, 2,000,000 objects and `peak`, as in [the earlier runs](full-size.md), with `bench/floor` first. Start each `weft bench` with
`WEFT_OPTS=-Dorg.slf4j.simpleLogger.log.dev.weft=info`, and keep its standard error and every machine's log.

1. Warm up for 120 s at 7,700 a second, and take 60 quiet seconds.
2. Starve five machines for 60 s: on each core a real-time process spins for 300 ms in each 600. Then take 120 s more.
3. Offer 11,550 a second for 120 s.

| look at | good | if not |
| --- | --- | --- |
| `The speed of` in the leader's log, in step 2 | 20 nodes are slow within 4 s, and usual 35 to 45 s after the end | `nodes lag unrelieved` gives the typical share of stalls. Each point of it adds two to the allowance |
| the same in step 1 | a few machines a minute, and those with the most time withheld | If dozens come and go with no gain in p99, the spells are shorter than the cure. Raise `MOST_STALLED` |
| `weft slow --by node --limit 30`, every 10 s | the top rows are marked, and serve 0 | A row with a long `UNREAD` and no `STALLED` loses its time in gaps under 35 ms, or its guest counts steal as CPU time |
| the clients' p99 from 5 s into step 2 | as in step 1, and under twice the floor's | The hand-over itself waits for a few of the slow node's moments of running |
| step 3 | the hot keys' nodes are behind after 5 s, or slow after 8, and the backlog stays level | If the typical node is logged as over 50% busy, nothing moves by design. See whether machines were idle all the same, and if so raise `MOST_TYPICAL_LOAD` |
| the controllers' load lines | under 2 MB a second | |

**Late interrupts.** Run `bench/late-interrupts` on all those logs. For each interrupt over 200 ms it prints its time, its sender, its head's node and the evidence, and then the counts.
Only *the head's machine stood still* is the host's fault for certain: the head's node stood still for 200 ms, and another node of its machine at the same time. *The head's process* may be a collection, and *the sender* is a client's machine.
*A shorter stall* and *no stall* are ours. On one machine it put all 29 of a stopped node's late interrupts down to that node. Its total was twice `bench`'s own count in a run with a kill, which does not time every interrupt that it sends.
