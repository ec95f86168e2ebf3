# Where the time goes at full size

## Release 0.6.0

`peak` at f70612c7, on 2027-01-10, one run each. Virtual machines of 2 cores ran four nodes each, beside 3 controllers and 8 clients of 4 cores. Their network is a tunnel that runs on
their own cores, with a round trip of 2 ms or more. Their hosts withhold CPU, and sets of machines differ by up to twice.

### 400 nodes on 100 machines, 2,000,000 objects, 7,700 plans a second

The limit is `bench/floor`, which sends only the messages and makes the syncs, on the same machines: the median of three runs of 12 s. `direct` is a variant whose returns skip the facilities.

| a plan | typical, ms | slowest 1% | machines' CPU, ms | packets | late interrupts; failed plans |
| --- | --- | --- | --- | --- | --- |
| **the limit:** `direct` | 32 (31 to 37) | 132 (127 to 177) | 9.5 | 34 | |
| the floor, `overlap` | 57 (46 to 61) | 239 (227 to 275) | 10.5 | 46 | |
| Weft, 80 quiet seconds | **104** | **448** | 14.3 | 47 | 169; 0 |
| the 30 s after a machine falls silent | 133 | 839 | | | 191; 3,235, the last after 4.2 s |
| 50 s with five machines starved for 300 ms in each 600 | 149 | 1,002 | | | 1,039; 0 |
| the 68 s drain of one machine | 110 | 736 | | | 198; **1,451** |
| all 310 s | 120 | 809 | | | 1,907 of 238,637 |
| offered 11,550, with 420,000 objects; 11,120 were done | 255 | 16,720 | | | 863 in 30 s; 0 |

The four phases are medians of the clients' 5 s samples. Every counter was right.

| phase, s | half of the machines | 90% | the last |
| --- | --- | --- | --- |
| joining a new cluster, which is ready at 24 | 12 | 16 | 21 |
| the same for 960 nodes, ready at 40 | 13 | 16 | 29 |

| of a machine's 2 cores, in a quiet minute | median | 90% | the most |
| --- | --- | --- | --- |
| computing: Weft's own code, of which the collector and the compiler are 0.05 | 0.37 | | |
| sending: the tunnel and its kernel threads | 0.58 | 0.68 | 0.72 |
| sending: the carriers in the kernel | 0.11 | 0.12 | 0.13 |
| disk: the log's threads in the kernel, and idle with a disk busy | 0.10 | | |
| withheld by the host | 0.19 | 0.52 | 1.00 |
| idle, waiting for messages | 0.60 | 0.85 | 0.95 |
| *beside those:* carriers that are ready, and wait for a core | 0.62 | 1.14 | 2.03 |

**A plan mostly waits for hops.** Between its shipment and its quote, there and back, it spends a mean of 93 ms in 14 hops. Its methods run for 2.4 ms of that, and wait 0.2 ms for locks.
A carrier waits 1.6 times as long for a core as it runs.

**The last were last because their machines were slow.** The three whose carriers waited most had 0.8 to 1.0 cores withheld, and at most 1.2 times the median's packets. Weft left their shards there.

**The controllers were nearly full.** The leader sent 100 MB/s, as much as all 100 machines together, and its loop was 78% busy. Each busy shard's saved stamp went to every member twice a second.

### 960 nodes on 240 machines, 420,000 objects: both runs collapsed

| | f70612c7 | With saved stamps kept out of the view, on other machines |
| --- | --- | --- |
| the start | sound | 502 leases lost and 124 links called broken; ready after 58 s |
| the leader sent | 150 to 380 MB/s | 1 to 8 MB/s under load |
| it carried | under a third of the rate | all 7,700 for two minutes: p50 131 ms, p99 839, 24 ms of CPU and 58 packets a plan |
| what set it off | the leader's own traffic | **a change of leader** |
| in the 4 to 5 minutes afterwards | next to no plans; 17,000 evictions | next to no plans; 12,000 evictions |

Neither began with an injected fault. The planned kills and a 5 s pause of the controllers fell inside the collapse, so they show nothing. The counters could not be read afterwards.

In the second run the hosts withheld up to 2 of a controller's 4 cores. The leader found itself stalled and handed over, twice. Each time all three loops went from about 30% busy to between 73 and 90%
for some 8 s. **What they do then is not known.** The second time no grant came for 4 s, and every member gave up its incarnation. After the first waves, most evictions for a minute were for "broken" links between
nodes on full machines, which sent 5,000 packets a second each. A machine's memory grew from 1.9 GB to 3.2 in that time. Stub members show none of this, as they have no peers.

## After frames travel, and leases have a loop of their own

The questions, which need machines whose packets cost as much as a real tunnel's:

1. At 400 nodes, does the leader now send under 2 MB/s with its loop under 30% busy, and is no healthy member evicted through faults?
2. Is p50 a quarter lower with frames that travel than without, in turn on the same machines?
3. Only if the first holds: do 960 nodes start, and carry the peak through a change of leader and a pause of all controllers?

The build was 1b834e11: frames travel, leases have their own loop, and the log is of format 4. It came before the lone release and the flat heads. The machines were of the same kinds as above, but another set.
There was one run of each kind, and all of them are here. **The first question got half a yes, so 960 nodes did not run.**

### 400 nodes on 100 machines, 2,000,000 objects, 7,700 plans a second

The limit is the floor's variant `travel` on the same machines, as the median of three runs. Weft's rows are medians of the eight clients' 5 s samples. The load had warmed up for only 47 s.

| a plan | typical, ms | slowest 1% | machines' CPU, ms | packets | failed plans |
| --- | --- | --- | --- | --- | --- |
| **the limit** | 33 (29 to 36) | 132 (109 to 179) | 9.4 | 34 | |
| Weft, 25 quiet seconds, from 166 s on | **61** | **511** | 12.5 | 39 | 0 |
| the first 50 s, with no fault but one overloaded machine | 98 | 3,707 | | | **10,275** |
| the 30 s after a machine falls silent, beside that one | 2,144 | 16,643 | | | **27,775** |
| after a machine's pause of 8 s | 92 | 7,031 | | | 2,062 |
| after a node's kill | 70 | 523 | | | 213 |
| after the leader's kill | 65 | 480 | | | 0 |
| after all controllers pause for 5 s | 73 | 2,910 | | | 9 |
| all 230 s, as `bench-sum` gives them | 90 | 10,822 | | | |

Every counter was right. In all 9,462 interrupts were late, and 7,005 errors. One node that no fault had hit was evicted, on the overloaded machine, as frozen for most of the time.

| phase, s | half of the machines | 90% | the last |
| --- | --- | --- | --- |
| joining a new cluster | 14 | 19 | 64; the one before it took 28 |

| of a machine's 2 cores, in those 25 s | median | 90% | the most |
| --- | --- | --- | --- |
| computing: the carriers' own code | 0.26 | 0.33 | 0.42 |
| computing: the collector and the compiler | 0.03 | | |
| sending: the tunnel and its kernel threads | 0.51 | 0.60 | 0.76 |
| sending: the carriers in the kernel | 0.09 | 0.11 | 0.13 |
| disk: the log's threads in the kernel, and idle with a disk busy | 0.11 | | |
| withheld by the host | 0.14 | 0.52 | 1.28 |
| idle, waiting for messages | 0.75 | 1.04 | 1.24 |
| *beside those:* carriers that are ready, and wait for a core | 0.43 | 0.86 | 2.22 |

| the leading controller | sent | main loop | lease loop |
| --- | --- | --- | --- |
| with no fault | 43 KB/s, from 100 MB/s | 3 to 11% busy, from 78 | 7 to 20% |
| while the overloaded machine listed thousands of dead threads as stuck | 6 to 26 MB/s | up to 30% | up to 25% |

The lead also moved twice with no fault. Both times every machine's metrics were being scraped, and each scrape asked all controllers for a whole status. That is probably what filled the three loops in the runs of 960 nodes.
Tools now share one status, long lists are paced, and a dead call that awaits its turn is dropped and not listed. None of those three has run at this size.

### With and without frames that travel

These ran in turn, with 420,000 objects. The other build was the same but for one line, which keeps every frame at home.

| 35 s at the offered peak | plans done a second | typical, ms | slowest 1% of those done | failed |
| --- | --- | --- | --- | --- |
| frames stay | 6,863 | 153 | 1,270 | 30,829 |
| frames travel | 6,922 | 104 | 607 | 2,896 |

That is a third less, but **neither run was sound,** so it does not settle the question. One machine had collapsed in both, and the first also lost another machine's leases. Their counters were not read.

### Why the last were last: one slow machine collapses

In each of the three runs one machine with a slow processor fell behind and did not merely get slow. In the last run, where we looked, it had one of the hottest facilities.

- It had no idle time. Its host withheld only 0.3 cores, less than from many that kept up. So withheld time alone would not have found it.
- Its rehearsals of a crash ran for 96 to 205 s, well into the load. They now start no round after 30 s.
- About 800 plans a second went to it and did not come back. Some 55,000 threads gathered, the oldest blocked for 118 s at that facility.
- When the load ended it finished next to nothing for 15 s, and then 200 to 1,200 plans a second. Its collector then took a third of a core.

So an overloaded node's useful work falls towards zero. Why is not known: we took no profile that shows it. Release 0.6.0 did not run on these machines, so **a regression is not ruled out,** though
[earlier runs](scale.md#the-first-fault-overloaded-every-machine) saw the like. This is the first thing to reproduce, on one machine, with one node held to a fraction of a core.

One `weft prepare` of 222 failed, and one had not ended after 4 minutes. Two ran at once on each machine. We kept no output of either.

## 960 nodes with leases of their own

The question, which stub members cannot answer as they have no peers: do 960 real nodes start with no eviction, and carry the peak through a silent machine, a kill every 8 s,
the leader's kill, a pause of all controllers and the loss of every lease? What fails first is to be mended, and the run repeated.

### The first run: no collapse, but eight running nodes were evicted

The build was cb01eca6, with 420,000 objects, on 240 machines of 2 cores. The floor did not run on them. A mistake in the script left the load only 18 s to warm up.
Rows are medians of the eight clients' 5 s samples. Every counter was right.

| from second | | plans a second | typical, ms | slowest 1% | plans that failed |
| --- | --- | --- | --- | --- | --- |
| 0 | no fault, but cold | 7,370 to 7,940 | 102 to 138 | 2,200 to 9,400 | **1,004** |
| 30 | a machine falls silent | 7,670 to 7,790 | 81 to 102 | 4,300, falling to 450 | 1,256 |
| 65 | four kills, 8 s apart | 7,350 to 8,040 | 67 to 88 | 380 to 1,800 | 501 |
| 120 | the leader's kill | 7,680 to 7,760 | 63 to 78 | 400 to 480 | 0 |
| 150 | all controllers pause for 5 s | 7,200 to 8,300 | 1,640 for 5 s | about 3,500 for 20 s | 262 |
| 180 | every node stops for 7 s | none; full by second 205 | 93 by then | over 4,000 until second 215 | 58,427 |
| 215 | no fault | 7,590 to 7,880 | **65** | **285** | 0 |

| phase, s | half of the machines | 90% | the last |
| --- | --- | --- | --- |
| joining a new cluster, with no eviction | 17 | 22 | 32 |

| of a machine's 2 cores, in 40 quiet seconds | median | 90% | the most |
| --- | --- | --- | --- |
| computing: the carriers' own code | 0.17 | 0.22 | 0.30 |
| computing: the collector and the compiler | 0.04 | | |
| sending: the tunnel and its kernel threads | 0.38 | 0.46 | 0.62 |
| sending: the carriers in the kernel | 0.06 | 0.09 | 0.10 |
| disk: the log's threads in the kernel, and idle with a disk busy | 0.08 | | |
| withheld by the host | 0.21 | 0.81 | 1.40 |
| idle, waiting for messages | 0.98 | 1.28 | 1.43 |
| *beside those:* carriers that are ready, and wait for a core | 0.21 | 0.68 | 1.34 |

A plan took 22 ms of the machines' CPU, and 53 packets. The leader sent 0.1 to 1.6 MB/s, and 10.7 for 5 s after the stop of all nodes. Its main loop was at most 37% busy.

**The last were last because hosts withheld their cores.** Four nodes on two such machines were evicted as frozen for most of the time, and joined again 2 s later on the same machines. So that cured nothing, and failed a thousand plans.
Four more were evicted because they woke from the common stop a second after the others. `weft prepare` took over two minutes on five machines.

## 400 nodes with a lobby

The questions: does the main job now run through six faults with no running node evicted, and no machine collapsing? Is p50 a quarter lower with frames that travel, in sound runs on the same machines?
And can the machines be rolled under the peak in 10 minutes, with no failed plan?

### Six faults

The build was 6436b6ea. [The manual](../docs/scale.md) has the run's figures. Only the nodes that a fault hit were evicted, and no machine collapsed. The roll was not run.

| a plan | typical, ms | slowest 1% | machines' CPU, ms | packets |
| --- | --- | --- | --- | --- |
| **the limit:** `travel` | 22 (22 to 25) | 93 (89 to 160) | 9.1 | 34 |
| the floor, `overlap` | 39 (32 to 48) | 189 (180 to 253) | 10.3 | 46 |
| Weft, 40 quiet seconds | **39** | **200** | 12.0 | 38 |

| phase, s | half of the machines | 90% | the last |
| --- | --- | --- | --- |
| joining a new cluster | 13 | 15 | 21 |
| the same for 960 nodes, below | 17 | 21 | 30 |

| of a machine's 2 cores, in 40 quiet seconds | 400 nodes: median | 90% | the most | 960 nodes: median | 90% | the most |
| --- | --- | --- | --- | --- | --- | --- |
| computing: the carriers' own code | 0.23 | 0.28 | 0.34 | 0.18 | 0.23 | 0.30 |
| computing: the collector and the compiler | 0.03 | | | 0.12 | | |
| sending: the tunnel and its kernel threads | 0.49 | 0.56 | 0.64 | 0.37 | 0.44 | 0.65 |
| sending: the carriers in the kernel | 0.08 | 0.10 | 0.11 | 0.06 | 0.08 | 0.10 |
| disk: the log's threads in the kernel, and idle with a disk busy | 0.11 | | | 0.07 | | |
| withheld by the host | 0.15 | 0.46 | 0.97 | 0.17 | 0.63 | 1.31 |
| idle, waiting for messages | 0.84 | 1.00 | 1.23 | 0.93 | 1.25 | 1.37 |
| *beside those:* carriers that are ready, and wait for a core | 0.35 | 0.68 | 1.60 | 0.24 | 0.65 | 1.54 |

**The last were last because hosts withheld their cores.** The five whose carriers waited most had 0.74 to 0.97 cores withheld, and about the median's packets.
Seven times the p99 of 5 s rose above 1 s, for up to 20 s. Some of those were long after a fault, and we did not find which machine caused them.

### With and without frames that travel, in sound runs

Two clusters stood on those machines, and took the load in turn: 420,000 objects, 20 s of warm-up and 25 s timed. The second was the same build but for one line, which keeps every frame at home.
Every counter was right, and no plan failed.

| round | frames travel: p50, p99 in ms | frames stay | p50 is lower by |
| --- | --- | --- | --- |
| 1 | 36, 244 | 75, 831 | 52% |
| 2 | 45, 264 | 69, 600 | 35% |
| 3 | 47, 351 | 62, 301 | 23% |

The medians differ by 35%. The gap narrowed from round to round, and the first cluster had been under load for eight minutes before, the second for 90 s. So the last round is the fairest, and it is just short of a quarter.
In those first 90 s the second cluster fell behind, with a p99 of 17 s, and then caught up with no failure.

### 960 nodes again

The build was 3aa2c3f6, on another set of machines. It evicts as frozen only a process that freezes whole, and counts silence anew after a common stop. Only the eight nodes that a fault hit were evicted.
The floor with `overlap` had a p50 of 58 ms (52 to 58) and a p99 of 325 (246 to 331).

| from second | | plans a second | typical, ms | slowest 1% | plans that failed |
| --- | --- | --- | --- | --- | --- |
| 0 | no fault | 7,680 to 7,760 | 58 to 70 | 260 to 520 | 0 |
| 40 | a machine falls silent | 7,610 to 7,710 | 61 to 66 | 250 to 770 | 900 |
| 75 | four kills, 8 s apart | 7,680 to 7,760 | 59 to 70 | 260 to 630 | 240 |
| 130 | the leader's kill | 7,680 to 7,790 | 57 to 62 | 260 to 310 | 0 |
| 160 | all controllers pause for 5 s | 7,300 to 8,070 | 1,270, then 109, then 60 | over 2,000 for 20 s | 59 |
| 190 | every node stops for 7 s | none; full by second 210 | 74 by then | over 1,700 until second 225 | 56,907 |

The optimising compilers still took 3.7 ms a plan after two minutes of load, since each node runs each method so seldom.

## One machine, after calls that need no thread

`bench peak --rate 7700 --kill-node --seconds 30` ran on 6 cores of an idle guest, in turn with 0.6.0; [the manual](../docs/performance.md) has the rows. CPU a plan is 683 to 700 µs, for 696 to 714, and the limit is 150 to 205.
Below are two profiles of three of eight nodes on 6 cores of a busy guest, with 400,000 objects and no kill, scaled to the same total. Rows outside the nodes' carriers are the threads' own times.

| µs a plan | cb01eca6 | with attempts |
| --- | --- | --- |
| calls that have a segment, and their resumptions | 214 | 153 |
| attempts | | 49 |
| the loop's turn | 219 | 223 |
| *of that,* sockets and sleeping, in the kernel | 85 | 88 |
| *of that,* reading what has arrived | 85 | 84 |
| the logs' threads | 40 | 39 |
| the collector and the compilers | 33 | 38 |
| clients; controllers | 78; 16 | 72; 16 |
| all processes | 625 | about 620 |

**Why 42% fewer instructions in a visit gained so little.** A node's batch holds about two plans' messages, and begins with cold caches. So much of its time is paid once for each line of code that it touches.
A second path beside the ordinary one adds lines, and the distinct code of 20 heads stayed at about 500 KB. We expect a gain only when no usual call touches segments, threads and resident objects at all. That is an inference, since the guests have no hardware counters.

## 400 nodes that relieve slow machines, and a roll

The questions, which need machines whose hosts really withhold their cores:

1. Do 400 nodes hold the peak now that [slow machines](slow-machines.md) lose their work, also with five machines starved?
2. Do the same machines carry 11,550 plans a second with no growing backlog?
3. Does `weft roll` take 100 machines through a restart under the peak in 10 minutes, with no failed plan?

### The first run: the latency holds, but plans fail with no fault

The build was 109e6ff6. This set of machines was the noisiest yet. The floor with `overlap` had a p50 of 82 ms (73 to 110), a p99 of 463 (361 to 762) and a p99.9 of 677 (545 to 1,340).
Rows are medians of the eight clients' 5 s samples. Every counter was right, and no running node was evicted.

| seconds | | plans a second | typical, ms | slowest 1% |
| --- | --- | --- | --- | --- |
| 0 to 60 | no fault; 2,000,000 objects | 7,670 | 101 | 507 |
| 65 to 75 | five machines have been starved since second 60 | 7,780 | 120 | 1,119 |
| 75 to 120 | they still are | 7,720 | 89 | 395 |
| 170 to 185 | a machine falls silent | 7,680 | 102 | 1,989 |
| all 210 | as `bench-sum` gives them; p99.9 was 2,263 | 7,695 | 98 | 889 |
| -45 to 15 | 11,550 are offered, on 420,000 new objects | 11,340 | 143 | 5,157 |
| 15 to 60 | the same | 11,600 | 127 | 519 |
| 240 to 480 | a roll, at 7,700 | 7,710 | 106 | 768 |

A plan took 12.9 ms of the machines' CPU and 39 packets, and the floor's 10.0 and 46. One client's host withheld half of its cores, and that client alone had a p99 of 2,146 and most late interrupts. The other seven had 490 to 531.

**Plans failed with no fault in all three loads:** 63 while a slow node handed over, 3,343 on the way up to 11,550, and about 7,400 before the roll began. The roll itself failed about 480.
It took 54 machines in 258 s. A first try was spoilt by its command, which missed the restarts of seven machines while the tool spent 38 s on beginning its first drains.

These machines cannot run commands for each other. So each restarted itself once `weft drain` had said that it was empty, and the roll's command only waited for that.

### The second run

The questions: do plans still fail with no fault, now that a slow borrower's crowd is held at its primary? And in a roll, now that a returned node takes its load in steps?

The build was 2a8172b2, on another set. The floor with `overlap` had a p50 of 37 ms (36 to 39), a p99 of 276 (228 to 434) and a p99.9 of 428 (379 to 690). Every counter was right.

| seconds | | plans a second | typical, ms | slowest 1%: the median sample; the worst | failed plans |
| --- | --- | --- | --- | --- | --- |
| 0 to 60 | no fault; 2,000,000 objects | 7,710 | 38 | 206; 505 | 0 |
| 65 to 120 | five machines have been starved since second 60 | 7,690 | 39 | 620; 4,604 | 0 |
| 120 to 170 | no fault | 7,710 | 34 | 189; 345 | 0 |
| 170 to 185 | a machine falls silent | 7,710 | 42 | 326; 637 | 2,132, the last after 3.2 s |
| all 210 | as `bench-sum` gives them; p99.9 was 3,863 | 7,699 | 38 | 320 | |
| 0 to 60 | 11,550 are offered, on 420,000 objects; p99.9 was 374 | 11,556 | 60 | 190 | 0 |
| 25 to 190 | the first half of the roll, at 7,700 | 7,680 | 88 | 2,192; 13,623 | |
| 190 to 352 | its second half | 7,740 | 196 | 7,238; 16,220 | 147 in the whole roll |
| 365 to 600 | after it | 7,700 | 42 | 228; 657 | 0 |

| of a machine's 2 cores | no fault: median | 90% | the most | late in the roll: median | 90% |
| --- | --- | --- | --- | --- | --- |
| computing: the carriers' own code | 0.23 | 0.28 | 0.35 | | |
| computing: the compiler | 0.03 | 0.04 | 0.13 | 0.21 | 0.41 |
| sending: the tunnel and its kernel threads | 0.64 | 0.69 | 0.73 | | |
| sending: the carriers in the kernel | 0.10 | 0.11 | 0.12 | | |
| disk: the log's threads in the kernel, and idle with a disk busy | 0.11 | | | | |
| withheld by the host | 0.05 | 0.33 | 0.84 | | |
| idle, waiting for messages | 0.74 | 0.87 | 1.01 | 0.31 | 0.46 |
| *beside those:* carriers that are ready, and wait for a core | 0.43 | 0.75 | 1.24 | 1.45 | 1.97 |

A plan took 14.1 ms of the machines' CPU and 39 packets, and the floor's 12.4 and 46.

**No plan failed without a fault before the roll.** But twice in the starved minute p99 was 2.5 to 4.6 s for 10 s, which is the p99.9 that misses its bound. We did not find which machine that was.
Of 736 late interrupts, 325 met a machine that stood still for 200 ms, and 28 such a process. Another 265 were late together with others of the same sender or the same machine, and 118 have no evidence.

**The roll took 332 s, and outran the warming up.** A machine is back after about 40 s, but its compilers need minutes. So by the second half most of the fleet was cold, and its loops waited for cores.
The kept examples of its failures all say that too few copies took writes. A smaller `--at-once` should trade time for that; it was not tried.
Just after that window a host withheld nearly all of one machine for 6 s, while its nodes rehearsed. They were evicted, and about 800 more plans failed.

## 4,000 stub members on machines of their own

The question, which one machine cannot answer as the stubs fill its cores: are the loops of three controllers with 4 cores each under 50% busy with 4,000 members, and do they recover from the loss of every lease in 60 s?

[Its own page](tenfold.md) has the figures.

## 960 nodes with twice the load

The question: do 960 nodes carry two regions at the peak through a fault every 10 s, at a CPU and packets for each plan within 1.25 times those of 400 nodes? Only then may 2,500 run.

The build was bc5283a7, on 240 machines, with two regions of 2,000,000 objects. From second 50 on there were 14 faults, 10 s apart: in turn a machine fell silent, a node was killed, and a machine paused for 8 s.
The floor did not run. Every counter was right, only the nodes that a fault hit were evicted, and no plan failed without a fault. One node of a slow machine was left out of the first placement as frozen.

| | 960 nodes | 400 nodes, first run above | ratio | goal |
| --- | --- | --- | --- | --- |
| plans a second; for each machine | 15,400; 64 | 7,700; 77 | | |
| machines' CPU a plan, ms | 15.3 | 12.9 | 1.19 | 1.25 |
| packets a plan | 42.9 | 39.0 | 1.10 | 1.25 |

They are different sets of machines, and the larger had a sixth less load on each. The regions had a p50 of 44 and 41 ms and a p99 of 236 and 227, but the judge excuses the 10 s after each fault, so those are of the first 50 s and the last 10.
Among the faults one client's 5 s samples had a p50 of 44 to 55 and a p99 of 218 to 3,469, with a median of 340. 17,086 plans failed, and the slowest error took 4.6 s. Of 308,849 interrupts 518 were late, the slowest after 1.9 s.
Half of the machines had joined after 13 s, 90% after 17 and the last after 25. The cluster was ready after 93 s.

## 2,500 nodes

The question, now that 960 have held: do 2,500 real nodes start, carry load and lose a machine, with every counter right and no healthy member evicted?

**They start, carry the load and lose a machine with every counter right. But 14 healthy nodes were evicted at the start, and two of the eight clients collapsed.**

The build was 14516197, with 420,000 objects and 20,000 shards. Only 500 machines could be had, so 417 ran six nodes each, and the controllers had 8 cores. The floor did not run.
Above 256 machines that network delays a packet to a peer that has not been used for half a minute, by seconds when many begin at once.

| | |
| --- | --- |
| joining: half of the machines; 90%; the last | 20, 25 and 32 s. The cluster was ready after 105 s |
| healthy nodes evicted | 14, all for broken links between seconds 41 and 52, while each node dialled all the others. That network's delay may be the cause. None later |
| six clients, at 962 plans a second each | p50 49 to 86 ms; p99 5.4 to 6.0 s. In the warm-up one of them had samples with a p99 of 280 to 860 ms. What raised it from about second 5 on is not known |
| the silent machine | about 56 failed plans for each of those clients, the last after 3.6 s. One of them had 110 more with no fault |
| the seventh client, whose host withheld one of its four cores | p99 15 s; 7,309 plans failed with no fault, and 306 had not ended when the run did |
| the eighth, whose files we lost but for the summary | 776 plans a second, p50 9 s; 108,998 failed with no fault, and 2,217 had not ended. The kept errors say that a node had not answered it for 4 s |
| a plan, on the nodes' machines | 45 ms of CPU and 80 packets, at a quarter of the load for each machine that 400 nodes have |
| a client's machine | 13,400 packets a second, where it sends 6,400 among 400 nodes; the tunnel took 1.3 of its cores |
| the leader, in its busiest 5 s | main loop 97% busy; lease loop 47%; 77 MB/s |

**So what fails next is an origin's heartbeats with every node.** They double a client's packets, and a client that falls behind with them fails its own plans. We infer that from the counts and the errors, and took no profile.
Whether the plans that had not ended were only late, or hung, is not known.

## The release on 100 machines

The questions: where does the time go with the release's code, whose excuse for slow nodes is narrower? And does a roll of 8 machines at a time, in place of 12, fail no plan?

The build was 1f1fc808, on a third set, with the same faults as in the second run. Every counter was right, no running node was evicted, and no plan failed without a fault.

| a plan | typical, ms | slowest 1% | slowest 0.1% | machines' CPU, ms | packets |
| --- | --- | --- | --- | --- | --- |
| **the limit:** the floor, `overlap` | 42 (33 to 51) | 228 (216 to 241) | 396 (305 to 402) | 10.9 | 46 |
| Weft, all 210 s | **48** | **285** | **700** | 12.9 | 38 |
| the median sample: no fault | 48 | 222 | | | |
| from 5 s after five machines are starved | 45 | 233, and 856 in the worst | | | |
| the 15 s after a machine falls silent | 41 | 373, and 1,139 in the worst | | | |

The floor's variants `travel` and `direct` did not run. They were 1.8 to 2 times faster on earlier sets, so Weft is probably at over twice their p99.
Half of the machines had joined after 14 s, 90% after 17 and the last after 21.

| of a machine's 2 cores, in 50 quiet seconds | median | 90% | the most |
| --- | --- | --- | --- |
| computing: the carriers' own code | 0.25 | 0.31 | 0.37 |
| computing: the collector and the compiler | 0.04 | | |
| sending: the tunnel and its kernel threads | 0.53 | 0.60 | 0.64 |
| sending: the carriers in the kernel | 0.09 | 0.11 | 0.13 |
| disk: the log's threads in the kernel, and idle with a disk busy | 0.11 | | |
| withheld by the host | 0.09 | 0.51 | 1.09 |
| idle, waiting for messages | 0.79 | 0.99 | 1.16 |
| *beside those:* carriers that are ready, and wait for a core | 0.39 | 0.88 | 1.68 |

**The last were last because hosts withheld their cores.** The five whose carriers waited most had 0.5 to 1.1 cores withheld.
The log has 308 late interrupts, with the warm-up's and those that `bench` does not time. For 92 the head's machine stood still for 200 ms, and for 13 its process. Another 152 were late together with others of one sender or machine, 7 met a shorter stall, and 44 none.
Only the first 92 are the host's fault for certain, so the rate is not held.

**The roll of 8 machines at a time took 433 s, and failed no plan.** Every counter was right. Over its window of 600 s, p50 was 61 ms and p99 3,717, and 1,787 of 461,976 interrupts were late.
The build and the machines differ from the roll that failed 147, so we cannot say that the lower limit was the cure.
