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
