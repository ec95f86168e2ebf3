# Flush when somebody waits, and to one backup

**Problem.** In a cluster of 400 a node makes about 180 saves a second, so they seldom meet in a batch. Each save went to both
backups at once, and each of the three copies woke its log thread, synced, and woke its loop again: about 25 commits for a plan
of 9.4 saves. A bare program that only sent a plan's messages did best with records in batches of 20 ms, and a flush only where
a thread waits.

**Choice.** [Replication](../docs/internals/replication.md#flushes) has the rules. There are three parts.

- Records gather until somebody waits for them.
- A flush goes to one backup, since two disks make a save. The third copy's records cost it no sync of their own.
- The primary's log thread does not wake the loop. The backup's answer comes later anyway, and finds the commit done.

**Measured.** `peak` on 24 nodes at 19 plans a second each, as in a cluster of 400, with the quick compiler and data on tmpfs.
One run each, on a busy machine, so trust the counts more than the times. The three parts were not measured apart.

| for each plan | commits | loop wake-ups | packets | nodes' CPU, ms | p50, ms |
| --- | --- | --- | --- | --- | --- |
| every save at once, to both | 24.6 | 61 | 85 | 8.7 | 13 |
| gathering for 10 ms | 9.5 | 47 | 62 | 7.6 | 21 |
| **20 ms** | 7.8 | 42 | 59 | 7.0 | 29 |
| 40 ms | 6.2 | 36 | 56 | 6.7 | 47 |

The latency is that of threads that wait by choice before a hot object. On 8 nodes and 10 quiet cores, at 7,700 plans a second,
it gained nothing measurable: 1,031 µs a plan (1,019 to 1,063 in three runs) against 1,053 (1,026 to 1,057). Commits were already
spaced out there. The guess that fewer acknowledgements would show was wrong.

**What one backup costs, and what was done about it.**

| cost | cure |
| --- | --- |
| Two of three used to hide a slow disk or a paused backup | A flush that takes three times the usual goes to all. A fixed limit would double the flushes just when full machines make all of them slow |
| After a failover the new primary lags half the time. It would name the other copy, which takes an epoch and heaps the dead node's shards on two nodes instead of four | The answer to a probe brings the records that the prober lacks. Only one voter's are taken, since two may have different histories |
| The third copy is always behind the saved stamp, which was the sign of a backup to give up. One huge value would cost it a full copy | Unsaved bytes do not count against it |

**Not built.**

- *Syncing on the loop's own thread* would spare the log thread and one more wake-up: by the counts above, about a tenth of a
  node's CPU. But a disk that stalls would stop interrupts and leases until the watchdog noticed, and on a disk that takes a
  millisecond every hop would queue behind it.
- *One beat for sending, syncing and answering* came to as many wake-ups on paper, and three times the delay.
- *Asynchronous I/O in the kernel.* Containers often forbid `io_uring`, so it would need a second path.

**Hand-overs at every size.** A balancing hand-over used to wait only above 32 members. Waiting only for shards that are being
written was tried first. It let a cold node take everything at once under a light or read-only load, which the simulation
caught. A fixed wait would add half a minute to every restart in a small cluster, which needs the node's help most. So the wait
grows with the number of nodes. Neither it nor the rest between a copy's chunks has been tuned on real machines.

## The faster backup

On 100 machines a save took 4 ms on a quiet node, and 20 to 35 ms if its own machine or its first backup's was full. That backup's flushes also kept its machine
full. So a primary now times its flushes, and uses the other backup if that is a quarter faster. One that is not used is tried again within a second or so.

Switched off and on in one run at 7,700 plans a second, the choice took the mean flush from 6.3 to 5.6 ms, hedges from 1,720 to 1,250 a second, and p50 from 112 to 103 ms.
The first version forgot a slow answer too slowly: after one stall of 500 ms it would have avoided that backup for minutes. The third copy's messages are now
twice as far apart, which by their count saves under one frame in 34; that was not timed alone.

Moving primaries off full machines was not built. The fullest machines were as often slow ones as those with hot keys.

## A busy node asks every copy

A busy log commits at a fixed gap, whoever asks. So a save waited for the later of two unrelated commits, and for the whole of any slow batch on that one backup.
The third copy was committing just as often, for other shards. Asking it too costs no sync, and the save then takes the middle one of three times.

`peak` ran on 4 nodes and 4 cores of an AMD EPYC guest, at 3,850 plans a second, with a switch that changed every 5 s. Other cores and the disk were busy.
These are a save's times in ms, in neighbouring windows, with commits 2.6 ms apart:

| flush to | mean | p99 |
| --- | --- | --- |
| the faster backup | 4.5, 4.2, 3.7, 4.6 | 14, 8, 8, 12 |
| **every copy** | 3.9, 4.0, 3.3, 2.9 | 9, 10, 6, 7 |
| the faster backup, with all nodes' commits on one beat of 3 ms | 3.3, 7.4, 4.2, 4.2 | 7, 26, 10, 10 |

With the usual gap, the medians of six windows were 6.7 and 16 against 3.8 and 9.5. But the loops were more crowded in the first set, and the worst window of all, with a p99 of 93, was in the second.
A node that logs under 10,000 records a second, as in a cluster of 400, still asks one backup.
