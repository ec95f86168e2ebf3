# Four thousand members

**Problem.** 960 real nodes held, and nothing larger had run. We measured with stubs and in the simulation, and mended what failed first. Every figure is of one run.

## Real controllers with 4,000 stubs

Three controllers had a virtual machine of 4 cores each, and 40 machines of 2 cores had 100 stubs each, with TLS and 32,000 shards. The build was a3656a9f, which has changes 1 to 5 below.

| | measured | goal |
| --- | --- | --- |
| at rest: main loops; lease loops | 14 to 28% busy; 28 to 45% | under 50% |
| the busiest 5 s of the recovery below | **55%; 53%** | under 50% |
| every member is evicted: until the barrier has ended and 99.2% of the shards are served | 24 s | 60 s |
| until the map shows every shard as served at one moment | **69 s** | 60 s |
| healthy members evicted | 0 | 0 |
| the start | 23 s | |
| a machine falls silent, twice: until the barrier's end; until the map shows its shards as served | 4.1 and 4.3 s; 5.9 and 5.2 s | |
| the leader is killed | no lease lapses, but its next process replays the log for 33 s | |
| all controllers pause for 5 s | all have leases 0.9 s after that | |
| the leader sends, MB/s: at rest; at most | 0.4; 116 | |

Between 24 and 69 s the planner was evening out primaries and copies, with up to 1,075 moves at a time. The stubs then counted a shard as unserved during its hand-over, which `weft status` does not.
The number of such shards rose and fell with the moves, so we take them for hand-overs. The stubs now count as the status does.

A second run, of 5a6fa324 on other machines, had them count so. All was served 31 s after the loss of every lease, and 4.2 and 4.3 s after a silent machine. The start took 27 s, in which 22 leases lapsed.
The loops were 16 to 33% and 23 to 38% busy at rest, and **up to 64 and 60%** in that recovery. There were 4,012 evictions of 3,992 members in it, so 20 came on top, and none before.

**What stands in the way.** On one machine, over a quarter of a lease loop's time is the kernel's `send`, and with `recv` and TLS it is half. So an epoch takes it about 0.3 s at this size, and a failover needs three or four in a row.
Only fewer packets would help: a renewal for each machine, or a second lease loop. Primaries are uneven after a mass return, probably since a shard is led by one of the first two voters that are back.

## The simulation, under writes

`bin/simulate --costs`, seed 0, at 5a6fa324, with compact object headers. The figures are the median node's, and a fault's are beyond the writes'. The goal is 1.5 times, and service within 5 s.

| | 400 nodes | 4,000 | times |
| --- | --- | --- | --- |
| at rest, a second: frames; KB | 59; 5.0 | 59; 5.0 | 1.0; 1.0 |
| a machine's loss, until it is served | 17.5; 3.5, in 3.1 s | 22.2; 2.6, in 3.7 s | 1.3; 0.7 |
| until all is copied | 3.7; 2.1 | 3.7; 1.8 | 1.0; 0.9 |
| its return | 44; 8.3 | 32; 9.1 | 0.7; 1.1 |
| 5% of the machines begin to stop for 300 ms in each 600; 10 s | 20; 8.2 | 31; 33.9 | **1.55; 4.1** |
| a machine's loss beside those | 24.6; 5.0, in 3.2 s | 22.7; 7.6, in 4.8 s | 0.9; **1.51** |
| the heap, for each node, KB | 808 | 4,967 | **6.1** |

**The misses are the view.** Every member has every line, which is about 1.2 KB for each node of the cluster, and hears of every change. Ten times as many machines turn slow, so it hears of ten times as many hand-overs.
The cure is full lines only for a node's own shards, and a few bytes of routing for the rest. But threads read the generation, the doubt, the witnessed stamp and the quorum of any shard, so that is a new protocol. It was not begun.
The 4.8 s leave little room, and the simulation charges no CPU. In a real node of about 480 MB, these 4 MB are 1%, and 3,600 more connections about 30 MB.

## What failed, in order

Before these changes, one controller with 4,000 stubs on three shared cores was never well in 140 s. After the first five it started in 25 s, and recovered from the loss of every lease in 28 s. Those five were not timed apart.
To fit on those cores, the stubs shared their decoded views.

| | what happened | now |
| --- | --- | --- |
| 1 | A port kept 2,048 handshakes, and a newcomer pushed out the oldest: the very one that was being served. 960 members make 1,920 | The room grows with the cluster, and what has begun is spared |
| 2 | For each overdue member, two others were asked five times a second whether it had crashed. That is five times its renewals, just when the controller is behind | 32 members in each 200 ms |
| 3 | Only the leader sent large changes, 8 MB for each round trip: 10 to 16 MB/s when receipts were slow. Members repeated their reports four times a second meanwhile | All controllers share them, the window grows with the members, and repeats are paced. In `CrowdsTest` the three sent 198, 79 and 75 copies to 300 members |
| 4 | The horizon's exceptions changed at each tick of a recovery. They were up to 4 KB in each grant, which each member made a hash set of | Bits, and at most one large change in 2 s |
| 5 | Each `/readyz` and `/metrics` made three handshakes and got three whole statuses. We reckon 300 MB/s from each controller, for 625 machines that ask each second | A machine asks about its own nodes, in under 1 KB, on connections that it keeps for 3 s |
| 6 | A controller replayed up to 512 entries at its start, at about 100 ms each | Snapshots come sooner with more shards. With 32,000 shards and 400 stubs on one machine it caught up in 4.5 s |
| 7 | The least epoch that nodes had noticed rose through their incarnations' numbers, and each rise went to every member | Only fences count. A simulated loss at 4,000 nodes takes 22 frames, from 41 |
| 8 | In a long queue, the handshake whose turn came was about to pass its 5 s | The newest goes first then |

The last was seen once: on two crowded cores, 2,500 stubs had admitted next to nobody after 45 s. A second start without the change took 47 s, and two with it 44 and 37 s. So its gain rests on `TlsWorkersTest`, not on those runs.
In both of those two, stubs' leases lapsed for some seconds, and in a third they did not. The controller's loops were on time in the one whose log we read, so we take it for the stubs' own want of cores.

## Wrong guesses

- **The optimising compiler for controllers.** The main loop fell from 20% to 13%, but the lease loop stayed at 36%. It was left off.
- **Connections at 70 KB.** With 4,000 TLS connections in one process, an end took 6.6 KB outside the heap and 1.5 KB in it, beside the kernel's socket. Its handshake took 0.75 ms with the quick compiler.
  So a machine of four nodes among 2,500 needs about 80 MB for them, and 8 s of a core like ours. Every node still dials all earlier ones ahead of need.
- **Each member's scans of all shards.** They are a third of the simulation's time while shards move, but we reckon only some milliseconds an epoch for each node. They were left.

## Not tried

- Stubs with peers or threads. Heartbeats between every origin and every node are as they were, and [at 2,500 real nodes](full-size.md#2500-nodes) they seem to fail next.
- `weft status` and `weft threads` ran against 2,500 stubs, which answer no question. The console's `/metrics` has not run at that size.
- A full restart still waits for every machine, and `/readyz` for the whole cluster to have been ready once.
