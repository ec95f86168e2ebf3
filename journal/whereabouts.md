# How `weft check` learns where an object was

## The problem

A fault excuses the threads whose objects were on its node. The shard map does not say where an object is, since a busy one stays behind on loan.
The judge guessed that a loan lasts 30 s, and [a long run](bugs/judge-misses-a-long-loan.md) then had about 1,500 false violations.
The same guess excused threads for the faults of nodes that their objects had left.

## Options

| option | result |
| --- | --- |
| A loan lasts until an eviction | That run kept 185 violations of P6 and 19 of PROGRESS. But any node that ever owned an object would excuse its callers. |
| The workload's objects write a log on each node | Not built. That exposes them, so their saves would no longer overlap. A power cut takes the log's end, and it must be gathered from every machine. |
| The check asks each node for its loans | Not built. The nodes that matter are those that do not answer. |
| **Threads bring back their nodes' names** | Chosen. It adds no call, and nothing to the runtime. A thread that fails brings nothing, so its route follows from the other users of its objects. What nobody saw is listed as a doubt. |

## Old and new rules on the same records

Each ran on 3 cores, with 60 to 150 plans a second and 1,200 to 2,000 waiters, for 5 to 10 minutes. None showed anything lost or wrong; the second was stopped before its sweep, and cannot tell.

| run | faults | violations, old | new | gone | came |
| --- | --- | --- | --- | --- | --- |
| `--root`, 5 nodes, before [vouching](vouching.md) | 48 | 140 | 100 | 31 of PROGRESS, 8 of P6, 2 of RESUMED | 1 of P6 |
| 8 nodes | 67 | 44 | 0 | 19 of PROGRESS, 25 of P6 | |
| `--root`, 8 nodes | 121 | 96 | 1 | 34 of PROGRESS, 61 of P6 | |
| `--root`, 6 nodes, mostly partitions and pauses | 63 | 146 | 9 | 49 of PROGRESS, 86 of P6, 2 of RESUMED | |

In each of the 317 that went, a fault had hit a node that had kept one of the thread's objects for 30 to 138 s. Of the 110 that stayed:

- 87 are late errors, of up to 12.1 s, from one episode in which a node was paused just after another was killed. All but one are of QUEUED. They probably each waited in turn for a shard that was out of service.
- 4 are probes that succeeded after up to 5.7 s, while the cluster recovered from a power cut or from three faults.
- 6 are other late errors, one of them the lead below.
- 13 are late interrupts, of up to 396 ms. 9 came in a cluster's first seconds of load, and 4 during a recovery.

A fifth run met a machine with a load of 45 to 60 on 32 cores, on which even a run without faults missed the limits. Both judges found over 6,000 violations. 17 went by long loans, 3 by the rule
for parked waiters, and 45 late errors by losing their excuse. 100 came, 71 of them of PROGRESS. Those that were read had waited too long for a shard, mostly one on its way back to a restarted node.

## Checks of the judge

- Threads reported 1,036,609 places of objects in those five runs. Each lay within a stay that the judge had worked out.
- 55,890 errors of threads other than plans named an evicted node. It was on the judge's route in all but 4.
- In three records, every fault was moved to the next node, so that the true failures had no cause. The old rules found 5,877 violations of PROGRESS, and the new ones 6,317.
  Of all that the old ones found, 151 were excused by a long loan on the newly named node, and 3 by the rule for parked waiters. 49 changed from P6 to PROGRESS.

## Wrong guesses

- At first any fault that had touched a waiter on its way excused it for 5 s after it parked. With the faults moved, that hid 63 failures. Those that were read had parked within 200 ms.
- At first all the time between two looks at the shard map counted as unproven. Ordinary failovers then made 39 doubts in two runs. Now only a gap of over 750 ms does.

## What is left

- The 4 errors off their routes are not explained. Each was a cancel whose head was a new object, and named a node that no look had shown as the owner of any of its shards. Other faults excused all four, and one is judged late.
- A fault of any node still excuses a plan, and an error is still timed from the last fault that touched its thread; see [stricter judges](stricter-judges.md).
- The run of 30 minutes has not been repeated.
