# Stricter judges

`weft check` and `weft bench` were nearly clean while a model's tests found over a hundred bugs. A model's review listed what they excused.

## What changed

| before | now |
| --- | --- |
| A fault of any node excused every failure, and switched off the timing of re-entry and wake-ups, until 10 s after it | The record has each shard's owner over time and each operation's objects. A fault excuses the threads that it touched, until the cluster is ready |
| Only probes and parked waiters had their errors timed | Every error is timed |
| No interrupt was timed for 10 s after a fault of its head or sender, nor `Thread.interrupt` to a head on its way | Both are timed |
| Any fault of a node, even lost packets, excused a dead holder that still ran there | Only a freeze, a cut or an eviction does |
| A long fault allowed any number of evictions | Two in each 10 s |
| An untried promise still gave `PASSED` | `PARTIAL`, exit code 3 |
| `bench` ignored interrupts in its warm-up, and excused every failure after the first fault | It judges them, and excuses only plans that began within 10 s of a fault |
| The simulation gave an error 5 s more for each further fault anywhere | It is due 5 s after the first fault that hit the chain |
| CI had no partition and no real power cut | It has one of each, where it has root |

## What still is excused, and why

- A plan's failure, by a fault of any node. It reads cells whose last write may follow an unsaved release on a node that it never visits. From outside, that cannot be told from a failure without a cause.
- An error is timed from the last fault that touched its thread, since nobody outside knows which one failed it. Probes and parked waiters are timed from the first.
- The 150 first interrupts of a client. A head that loads classes has its status set, which is the promise, but the workload sees it late.

## Tried

- At first two faults that ran into each other excused everything, from the start of the first. A record in which the paused node was renamed to a healthy one
  then showed no violation of PROGRESS. Now the wide excuse begins with the second fault, and that record has 59.
- RESUMED and QUEUED are rules of their own, because open bugs can break them. Under P3 and P6 the tests would have had to tolerate any break of those.
