# Slow machines

**Problem.** A plan visits eight machines. With five of 100 starved, p99 went from 448 ms to 1,002. One node of five that stood still for 300 ms in each 600 gave a p99 of 334 ms, against 9 once it was dead.
And a machine whose host withheld little [fell behind at a hot key](full-size.md#why-the-last-were-last-one-slow-machine-collapses), and gathered 55,000 threads. [The manual](../docs/internals/slow-nodes.md) has today's rules.

## What to measure

| option | verdict |
| --- | --- |
| Steal time and cgroup throttling, from `/proc` | Not built. It misses a stop signal, another process, a slow processor and a hot key |
| The lease loop's lateness | Not built. The kernel wakes so light a thread at once, while it starves the main loop |
| Callers time their callees | Not built. A call's time includes its onward calls and locks, and its answer may come from a third node. It would see a slow path between two nodes, which we do not |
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

Of 900 storms, two still end with copies 2 apart, and no home left: seed 63 of 6 nodes on 2 machines, and seed 74 of 8 on 4. In both, each shard that the heaviest node backs up already has the lightest node, or would lose a machine by taking it. Only two moves in a row would even that out.
It is one copy in 24, so it stays. With 12 nodes on 4 machines, 17 storms of 300 end so.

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
| on later code: 1 of 5 stops for 300 ms in each 600; 3,000 a second | | 315 over the first 30 s | 32, against 16 once it is dead and 55 before |
| 2 of 6 stop in turn, for 120 and 170 ms in each 400; 1,000 a second | 4 and 5 s | 176 to 199 | 7 to 21 |
| 1 of 6 takes 60 ms more for each sync; 1,000 a second, on a cluster that was still cold | about 9 s | 68 to 243, and 211 before the fault | 10 to 21 |
| `peak` on 8 nodes at more than the cores carry, cold, through a kill | never | | |
| `peak` on 5 nodes that were 90% busy, each bound to a core, through a kill | never; one stalled for 15% of the time | | |
| `weft check` with blips and kills, on 5 nodes | twice: a node that had blips, and the cold one above. Nothing was lost or wrong. Much was late, as it was before this work | | |
| eleven test classes, three at a time | only the node that one of them stops | | |

## Disks and networks

A slow backup's disk never showed, since two others make the save. A primary's own is waited for until the hedge, whose delay follows that node's usual flush. So each node now times its small commits, from the cut to the end of the sync.
Large ones are left out, or a shard with large writes would be driven from node to node. Idle disks are left out of the median, or three copies on one busy disk would all look slow.

In one run on 240 machines, 13 of 108 marks were for commits of 20 to 69 ms, against a typical 1, and none for a network. A commit's time includes its writer's wait for a core, so those disks may have been sound.

For the network, each renewal's quickest answer costs nothing to time. The second quickest would see lost packets too, but would mark the nodes of a zone that is far from two controllers.
A slow network has run only in the simulation, as this guest cannot delay packets. A shard whose own traffic fills a link could still be driven on, once in 5 s. Nobody has tried that.

## On 100 machines: a hot object never left

The first run with relief had noisy hosts: sixteen machines in 100 had a third of their time withheld or more. Five starved machines were marked after 2.4 to 3.4 s, and had no late interrupt after 7 s.
But plans failed with no fault in three runs of three: 63 at the limit for an owner, 3,343 at that for a borrower's write, and 7,400 at that for progress.

In the first two, the node that had been marked for its stalls still had late interrupts 8 and 18 s later. The 3,343 all named the hottest key of a tier. The third run's logs fit that too, but do not show it.
A borrower closes a busy object for at most 400 ms. An overloaded one cannot empty it in that time, and then lets in all that have gathered. Each write now costs it more than before the relief.

To reproduce it, 2,000 calls a second pass one object, and its node of four shares a core with 20 spinning processes. One run each, on 3 cores:

| | marked after | the object is home after | failed | p99 is back after |
| --- | --- | --- | --- | --- |
| newcomers go to the borrower | 3 s | never, in 27 s | 31,000 | never |
| **they wait at the primary** | 3 s | about 14 s | 0 | 16 s |

The hand-over itself seems to have taken about 5 s of those, since it needs several turns of the slow node's loop.

`peak` at 800 a second on 4 cold nodes has 750 holds on each. With a ninth of a core for one, 204 plans failed before and none now, but the full rate was back only after 20 s.
**With a fiftieth to a twentieth of a core, 264 and 895 still failed,** and the node had not let go of its objects after 30 s. Each hold that moves costs it more than the plan would.
Failing such a node over would cure that in 3 s, at the price of all its threads.

My first version counted the wait at the primary as a search, so a call failed if its state then had to be read from disk. A scenario that cuts the borrower off found that.

| option | verdict |
| --- | --- |
| Close the object for as long as threads leave it | Not built. The newcomers still cost the borrower their arrival, and that alone is more than it can do |
| Hold all newcomers at the primary | Not built. A waiter's notifier would wait until that waiter had moved. So 16 go through |
| Hold them while the borrower's writes keep coming | Not built. A thread that loops there looks the same, and a starved node has longer gaps than any limit |
| **Hold them until the borrower says that it is calm** | Built. An object that cannot move pays a pause of 1.2 s, once |

The search also counted all of a call's wait before its first look. So one that had been in a lobby for 3 s failed at once if its object had left meanwhile. By the code, that alone explains the first run's 63.

A call that its node has not read cannot be named to its origin, so in a large cluster nothing excused it. At first any marked node excused every call, unless a shard had failed over.
But at 400 nodes some node is nearly always marked. In `lost_beside_a_slow_node` a kill, a pause, a stuck loop and a cut link still brought their errors in time, by evictions.
A link that swallows messages did not, nor did pauses in a row. By the code, nor would the links of clients beyond the quota for evictions.

| option | verdict |
| --- | --- |
| Senders note the calls that they send to a marked node | Not built. It misses those that left before the verdict, which takes 3 s |
| Excuse all calls while a marked node says that it is overloaded | Not built. One that is behind at a hot key says so for ever |
| **Follow the overdue call, and see whether its way leads to a marked node** | Built, and run only in the simulation. It costs nothing until a call has been held up for 1.5 s, and then a message for each hop in each 1.5 s, in a cluster of any size. None goes to a marked node |

The same review found that `tryLock`, and a thread that came back to its private lock, waited with the crowd for up to 20 s. They now go through.
And a borrower that kept freezing for seconds never said that it was calm, so the crowd waited with no error. It now waits only once the borrower has said that it has a backlog. The table above was measured before that.

**Late interrupts.** Of the first run's 4,361, 2,591 came from a sender that was late to several machines at once, most from one client whose host withheld 47% of its time. Its loop logged few stalls.
The head's machine or process stood still for 541, the sender for 195, and 300 were at a machine that was late for several senders. For 565 nothing is known, and 169 were not listed.

**Not built: marking milder cases.** About twelve machines had mean waits of 7 to 30 ms, against a typical 1, and most of the other late interrupts. Relieving them would move an eighth of the load, and bring the quarter nearer at which nothing more is marked.
That needs runs in turn on the same machines.

## At 4,000 nodes

| what | cost |
| --- | --- |
| a busy member | 20 timers a second, each with one read of `schedstat`; an idle one none |
| a renewal | about 35 bytes more, so 280 KB a second into each controller |
| the leader | one look a second, at 4,000 nodes, with five sorts |
| a hand-over from a marked node | two messages, and a timer of 10 ms on the new primary until the borrower is calm |
| verdicts | at most one entry of the log a second, which all share, and pardons once in 5 s. Each changes its nodes' lines, and then two or three times those of 8 shards for each node |
| each member, for each such epoch | one look at every shard, as for any change of a node, and one sliced scan of its threads for new trackers |

## To run on 100 machines

Use 400 nodes, 2,000,000 objects and `peak`, as in [the earlier runs](full-size.md), with `bench/floor` first. Start each `weft bench` with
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
*Late to several machines* and *for several senders* say which end was slow, but not why. *A shorter stall* and *no stall* are ours. On one machine it put all 29 of a stopped node's late interrupts down to that node. Its total was twice `bench`'s own count in a run with a kill, which does not time every interrupt that it sends.
