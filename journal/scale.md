# Runs on real machines

**Problem.** Everything had run on one large machine, over loopback and so without TLS. The real ones had two cores for
four nodes, and a network on which each packet costs about 0.1 ms of CPU. Today's figures are in `docs/scale.md`.

## Cold nodes evicted each other

The same `weft check` on 36 nodes, after each change. 12 evictions were due to the faults, and 36 more to the cut of all power.

| build | start | evictions | plans that returned |
| --- | --- | --- | --- |
| the JDK's TLS | 26 s | 104 | 297 |
| BoringSSL | 13 s | 97 | 19,275 |
| and 3 s more for a first contact | 16 s | 70 | 27,196 |
| instead 6 s more once the host accepts; the fence below; no optimising compiler | 14 s | 49 | 40,954 |

A handshake takes five round trips through a loop that is still interpreted. After 1.5 s it was begun again, and after
2 s the link counted as broken. The first guess, that only public-key code was slow, was half right. The second, that only
first contacts suffer, was wrong too: a slow peer's working connection is replaced as well. What holds is that a host which
accepts a connection has a working link.

Still open: one node was silent for a whole lease as the load began, for a reason that we did not find. A listener logs a
handshake that its dialler gave up as a wrong certificate.

## The optimising compiler

Two minutes after their start, four nodes' compilers still took half a core. On two sets of 25 machines at 500 plans a
second, p50 was 1,059 ms with it and 279 ms without, and 420,000 objects took 41 s and 25 s to make. So `weft machine`
turns it off when nodes outnumber cores. What that costs a node that has run for hours was not measured.

## One kill brought down nine nodes

At 2,000 plans a second, a kill failed thousands of threads at once. The fence looked at all of them every 2 ms, which left
them no time to unwind. So they were reported stuck, in lists that were compared pair by pair and logged whole, and
healthy nodes lost their leases: 82,195 plans failed, and there were 10 more evictions. Now the pause between checks, and the time before a
thread counts as stuck, grow with the number of dead. The kill was repeated only at 1,000 a second, and evicted no other node.

## Dependencies that travel

Whoever holds an unsaved dependency asks its primary, and a hot object hands all of its own to every visitor. With 8 nodes the
questions share a few messages. With 100, each is a packet. `peak` at 500 plans a second on 25 machines:

| | packets a plan | p50, p99 ms | at 1,000 a second |
| --- | --- | --- | --- |
| dependencies travel | 387 | 279, 1,008 | 893 done; p99 11 s |
| a head settles before it leaves its node | 143 | 68, 146 | 997 done; p99 410 ms |

The second is used above 32 nodes. That number is a guess between 9 and 100, and `hot` was not run above it. With the limit
at 0, 3,000 simulation seeds passed; the committed simulation's usual clusters are too small to reach the rule.

## The two ways to save, on nine machines

One node a machine and 100,000 objects. *Held* frees a lock only once its release is saved. The two commits ran in turn on the
same machines, once each, with 8 s windows. CPU is that of all Weft's processes.

| load | overlapped, f34a11c: p50, p99 ms | CPU-s per 1,000 | kB a plan | held, ac29bc2: p50, p99 ms | CPU-s per 1,000 | kB a plan |
| --- | --- | --- | --- | --- | --- | --- |
| `plan` 2,000 | 15, 24 | 1.13 | 6.5 | 18, 39 | 1.67 | 6.7 |
| `plan` 4,000 | 18, 33 | 0.62 | 5.4 | 29, 848 | 0.88 | 5.6 |
| `plan` 8,000 | 25, 332 | 0.46 | 5.0 | 5,511 done | 0.68 | 5.1 |
| `hot` 500 | 8, 15 | 3.60 | 9.5 | 15, 49 | 3.24 | 7.4 |
| `hot` 1,000 | 9, 21 | 2.63 | 8.8 | 18, 7,123 | 2.44 | 7.5 |
| `hot` 2,000 | 12, 4,223 | 1.70 | 8.1 | 1,134 done | 2.12 | 7.4 |
| `peak` 2,000, for 35 s with a power cut | 27, 46 | 1.73 | 9.1 | 35, 1,489 | 2.64 | 9.5 |

| one machine loses power under that `peak` | overlapped | held |
| --- | --- | --- |
| slowest failure error | 2.6 s | 2.8 s |
| back to full rate | 4.3 s | 18.7 s |
| slowest interrupt; violations | 38 ms; 0 | 2,055 ms; 146 |

Much besides the saves changed between those commits. An earlier pair differed only in whether a release waits for its save,
and ran on two sets of machines that were then swapped (70f844c). There, overlapping cut p99 on `hot` at 500 from 2,429 and
845 ms to 46 and 30, for 29% more bytes. On `plan` and `peak` the sets of machines differed in CPU by as much as the designs
did.

## The second round

Between the rounds came the concurrent collector, admission and deadlines for calls.

| | about 70f844c | 459b90a | e410b6e |
| --- | --- | --- | --- |
| `weft check`, 9 nodes, mixed faults and hot keys | both passed | both passed | both passed |
| `weft check`, 36 nodes | broke P2, P3, P6, PROGRESS, HEALTH | broke P2, P3, PROGRESS, HEALTH | broke P3, PROGRESS |
| 400 nodes: the controllers' machines | 4 cores, with nodes | 2 cores, with nodes | 2 cores, alone |
| at 2,000 a second under faults: p50, p99 ms | 97, 555 | lost its controllers at the first fault | 154, 681 |
| violations; healthy nodes evicted | 55; 0 | | 375; 5 |
| overloaded: offered, done | 7,700; 4,258, with 90,000 live threads and 226 failures | 4,000; 2,303 | 4,000; 3,538, with 12,000 live and no failure |

So the large run did not get faster, and its time limits fared worse. The rounds had different machines and faults, and
each is one run, so we cannot say how much of that is the code. CPU per plan at 2,000 stayed at about 34 s per 1,000.

We guessed that a controller, at 0.15 cores, could share any machine. At 459b90a one shared the busiest, whose packets
queued with the nodes'. Once the leader was gone, every lease and vote needed that controller. The next run gave the
controllers their own machines, which avoids the weakness and does not cure it.

An interrupt that takes over 40 ms goes to every member, and at 400 nodes under load about half do. With a round every
10 ms, a client's machine sent 24,000 packets a second at 1,900 plans. Rounds are now up to 40 ms apart, and it sent
19,000 at 2,000. Those runs differed in other ways too, and we have not measured what the wider gap adds to a late interrupt.

## The third round

Between the rounds came fewer packets for each call (`links.md`), epochs spaced by the cluster's size, admission that rides out
one node's slow moment, and the class cache. Each column is one run on different machines.

| 400 nodes | e410b6e | a trial after the links' changes | 625df70 |
| --- | --- | --- | --- |
| the most plans done a second | 3,538 | 5,785 | 7,538 |
| packets a plan at the highest rates | 155 to 200 | 59 to 80 | 84 to 101 |
| the highest rate with no violation | 2,000 | | 4,000 |
| `weft check`, 36 nodes | 7 late interrupts, 54 failures | | 1 and 8, at c113336 |

At 3,000 plans a second on 25 machines, a machine spent 0.6 cores in user code and 1.0 in the kernel, and the collector took
0.02. So faster Java could win only a small part.

**We ran the faults at 7,700 because the cluster kept up with it, and that left no slack.** Violations came at about one a second
before any fault. From the sixth fault on, the backlog never quite drained. After the eighth, the busiest machine lost a node to its
lease and another to the barrier, which then evicted 135 more at once. A member's report waits for the others that share a dead
thread, so we think that most were only waiting; the logs do not show it. The next section has what followed.

The client was evicted too, and its 80,000 plans failed together. `bench`'s driver then blocked on the pipe to its dispatcher, and
the run's counters were lost. What the cluster had saved through that collapse is therefore unchecked. The next run read every
object on the same cluster, and its own counters were right.

**A returning machine hurts more than a lost one.** At 4,000, a fault itself cost 8 to 21 violations. The two returns from a power
cut cost about 200 and 85, some 20 s later. Connecting early was not enough: the nodes take shards while their code is cold.

**A new cluster's first calls wait for handshakes**, and 30 plans failed so. Connecting all nodes at the first start might cure that,
but the simulation of 4,000 nodes then runs out of memory. It was not measured on real machines.

Still open:

- In both the second and the third round, healthy nodes were evicted just as a partition began or ended. This time it was one whole
  machine, whose tunnel sent fewer packets than it was given. That points at the test network, and does not prove it.
- Two sets of 25 machines differed by 66% in CPU per plan, so comparing 25 with 100 needs the same machines.

## After the third round

None of this has run on real machines.

**The barrier.** The first answer gave everybody 30 s when over 16 reports were missing. That only put off the same eviction, and
kept the lost shards unserved meanwhile. Now a member names the peers that it waits for. In `slow_member` at 400 nodes the barrier
was still open 15 s after the first kill in 4 of 4 seeds; with the names, only the slow node went in all four.
That alone would evict a crowd that is overloaded itself at 6 s, so the patience grows with the number that would go.

The first version let a tie fall on the awaited member. A node that read none of its messages then named a healthy peer, and
got it evicted. A tie now falls on the one that owes a report. Passing these waits to the judge of broken links was weighed,
but that prefers to evict a client, with all its threads.

**A returning node** served shards within a second of its start in the simulation. Waiting until it is warm cannot work, since
serving is what warms it. The planner cannot pace it either: it has no clock, and must replay old logs to the same map. So the giving
primary waits 4 s before it calls a hand-over ready. That number is a guess.

**The leader's memory.** Three real controllers ran for four minutes on four shared cores, with 400 members in one process. Those
condemned 400 threads a second, one was evicted every 10 s, and the status was read every 2 s. One run each:

| the leader | largest heap | most resident | live at the end | pauses: p50, p99 ms | in pauses |
| --- | --- | --- | --- | --- | --- |
| G1's default sizing | 1,230 MB | 823 MB | 22 MB | 9, 28 | 1.9 s |
| no growth by pause time | 97 MB | 266 MB | 21 MB | 10, 53 | 10 s |

So it was garbage, for the reason in `heap.md`. A fixed limit was not chosen, since a cluster's state has no small bound.

## Not tried

Sending a link's acknowledgement before TCP sends its own;
closing idle connections.

## The fourth round

The release e66fb7b, on 100 machines: offered 7,700 plans a second, 400 nodes did 6,990, with a p50 of 1.5 s, 21.8 ms of the machines' CPU and 83
packets for a plan, and 790 late interrupts. At 4,000 a power cut and a pause failed 53,201 plans, delayed errors by up to 31 s, and evicted two healthy
nodes. With one node for each machine the same machines carried the whole peak, so the trouble was what a node costs as the cluster grows.
The floor, which sends only the messages, took 12.4 ms and 46 packets.

Links, interrupts, fencing, flushes and admission were redesigned at once, so these runs cannot say what each gained. Their own entries have
the figures from one machine. At 7,700 the result was a p50 of 263 ms, a p99 of 1,031, and 993 late interrupts in 461,000.

- **The first run was worse than the release:** 3,288 plans a second. Two timers fed the overload that set them off. One asked primaries about
  late saves ([overlapped saves](overlapped-saves.md#among-hundreds-of-nodes)). The other searched for the head of a late interrupt, and at
  7,700 offered sent 30 messages for each cancel. Neither had shown on one machine, where a hop takes microseconds. Counting the messages by type found both.
- **The new rule for writes without the monitor walked all of an object's frames at each release.** A hot facility has over 2,000 parked ones, so
  its node spent 45% of its time there and fell to 100 plans a second. The mean CPU of the machines did not show it; the profile of the busiest process did.
- **Both compilers** were tried for four nodes on two cores, in one run that had that fault too. It showed no gain, so the quick compiler stays.
- **Four of six faults came 10 to 40 s after the times that `bench` had been told**, since cutting a machine off took that long. `bench` therefore
  counted 2,667 errors as late, up to 30.6 s. The controllers' log shows each eviction, but not when the fault began, so those errors are untimed.
  The run at 4,000 used signals, sent by each machine's own clock.

Not tried: datagrams, which save the floor a sixth of its CPU; sharing connections or leases between a machine's nodes; and a second set of machines for the final code.

## The fifth round

The goal was a p50 within twice the floor's 25 ms. We started from 240 to 290 ms. These are windows of 20 to 60 s at 7,700 plans a second, with 300,000 objects
and message counters patched in, all on one set of machines.

A machine's time went to the tunnel and its kernel threads (about 9 ms a plan), to the nodes' own code (4.6) and to commits (2.8). A frame cost a node
135 µs of user time, seven times what it costs on one large machine, with a flat profile. So the code was cold in the caches, and its size mattered.

| change | p50, ms | machines' CPU a plan | kept |
| --- | --- | --- | --- |
| none: the quick compiler only | 240 to 290 | 18.2 to 18.6 | |
| `SCHED_BATCH` for the nodes | the same | | no |
| two nodes pinned to each core | 270 to 550 | | no |
| no wait before a call, with notices instead; the same with batches of 40 ms | 440 to 790; 420 to 940 | 17.9; 17.4 | no |
| both compilers, once warm | 155 | 16.8 | see below |
| and flushes to [the faster backup](flushing.md#the-faster-backup), with other changes of that hour | 103 | 16.9 | yes |
| the same without the choice of backup | 112 | 16.8 | |
| the same with no wait before a call, while code was being compiled again | 150 to 250 | 17.8 | no |

**The optimising compiler had been dropped on bad evidence.** Its one earlier trial had a bug that hid the gain. Its real price is at the start: about 60 s of
a machine's CPU, which overloaded a cold cluster for 90 s even at the lowest priority. We gave different machines different options in one run, and
divided each one's user time by its tunnel's, which stands for its traffic and its speed.

| options | compiling, in the first 140 s | running, at the end |
| --- | --- | --- |
| the usual ones | 5.9 | 0.77 |
| **little inlining** (`conf/crowded.options`) | 2.8 | 0.83 |
| thresholds eight times higher | 1.8, and far from done | 1.06 |
| fewer counter overflows | 3.4, and far from done | 0.82 |

With the quick compiler alone, in another run, running cost 0.99; with the serial collector 0.90, with less inlining 1.25, and with more 1.07.
One trial of eager compiling was void, since an option that names the class cache turns the cache off.

**A hot node that once fell behind never recovered,** three times, with 45,000 calls queued and 55 served a second. It had two causes.

- Every call that had queued for 60 ms reported its place to two trackers, which took half of what the node could send. Now only a head at rest reports
  ([interrupts](interrupts.md)). The ready threads also got at most 10 ms for each turn of the loop, however long that took.
- Each hand-over of the lock walked all threads that had begun to enter while the object was being saved ([call path](call-path.md)).

Admission did not slow the starts meanwhile. We think that the node's reports came in bursts, which it forgets within 50 ms; that was not confirmed.

**Part of the latency was the benchmark's.** One client machine sent the whole load, and its tunnel was 80% busy. A TCP connect from it took 17 ms at the
median and 54 at p99, against 1.8 and 18 from an idle machine. A timed plan crosses that twice, and a cancel once. The floor has no client. Every earlier figure
on this page includes that queue. `bench --parts` now spreads one region over several machines.

Dropped on paper:

| idea | why |
| --- | --- |
| Datagrams | They save the floor TCP's acknowledgements only because it sends none. Two given nodes exchange a frame every 1.3 s, so ours would rarely find a ride, and one from user space costs three times the kernel's |
| Every frame carries each node's saved position, in place of waits and notices | It reaches the floor's number of frames. But news would take about 50 ms, in which a hot object gathers 100 to 200 dependencies, stored with every value downstream. Its size grows with the cluster |
| The backup tells the callee, or sends the call on | The first adds frames. The second gains the floor a tenth, and needs links that pass through a third node |
| Fewer routine probes | It gains 1% of the frames, and finds a dead proxy four times later |

What remains is the design's: a plan takes about 35 hops in turn, half of them to backups and back, where the floor takes 18.

## The sixth round: why interrupts are late

On a second set of machines, with profile replay off, 7836b62 had a p50 of 132 ms, a p99 of 571, and about 1,000 late interrupts in 250,000. We had
put such lateness down to full machines and long routes. This time each late interrupt logged its route, each node logged when a timer of its loop ran
late, and a real-time thread on each machine sampled the scheduler's figures for every thread of the nodes.

- **The routes were not the cause.** In nearly every case of a thread that survived, the head's own loop had stalled for 150 to 500 ms. No machine as a whole had stopped.
- **Every long stall that we looked at lay inside a collection of that node,** on a machine with a hot object or a share of a lost machine's work. A cycle
  took about 170 ms of CPU for 57 MB of live data. The tunnel leaves the nodes about 0.7 of a core, the collector's two threads took 0.3 of it, and the carrier got 8 ms
  in each 100 where it needed 20.
- In the second after an eviction the compilers took a tenth of a core on the average machine.

Four settings ran side by side, each on 25 machines, for 180 s that had four machines' pauses. The hot objects were not spread evenly over the four, so small differences mean nothing.

| a node's collector | stalls over 100 ms | over 180 ms | machine's CPU for a packet | kept |
| --- | --- | --- | --- | --- |
| Shenandoah, two threads | 156 | 26 | 308 to 329 µs | |
| Shenandoah, one thread, at the lower priority | 67 | 8 | 297 to 333 µs | yes, on crowded machines |
| G1, one thread, 96 MB young | 130 | 23 | 289 to 304 µs | no: pauses of 61 ms at the median and 284 at p99 |
| Serial, 120 MB young | 50 | 4 | 287 to 313 µs | no: pauses of 67 and 354 ms, up to 637, which grow with the heap |

The kernel's scheduler gives nothing. Each of these ran for 25 s on all machines, against a p50 of 97 to 112 ms before and between them:

| change | p50, ms |
| --- | --- |
| slices of 0.1 ms for the log's threads, so that they pre-empt when they wake | 105 to 107 |
| and 0.3 ms for the carriers | 112 to 124 |
| the log's threads at nice -12, which needs root | 105 to 117 |
| and the carriers at -10 | 100 to 108 |

Our guess had been that the log's threads, which wait 6 ms for a core for each 1 ms that they run, were the place to gain. A thread that runs sooner makes smaller batches,
and the machine is no less full. Not tried: moving a hot machine's other shards away, which needs the nodes' load in the planner.

With that setting, larger heaps between cycles (`heap.md`) and the other changes of cdda463, a third set of machines gave the figures in `docs/scale.md`. The three sets, each
with six faults:

| build | window | p50, p99, p99.9 in ms | floor | late interrupts | CPU a plan |
| --- | --- | --- | --- | --- | --- |
| 823da77, with profile replay | 600 s | 108, 357, 672 | 25, 64, 89 | 286 of 461,875 | 17.6 ms |
| 7836b62, without; one client's fifth of the load | 320 s | 132, 571, 1,211 | not run | 218 of 49,296 | 17.8 ms |
| cdda463 | 600 s | 106, 280, 447 | 26, 66, 98 | 125 of 461,839 | 17.5 ms |

The run of 4,000 nodes on 1,000 machines was to wait until 400 nodes held their rate, so it has not been tried.

## The seventh round: records travel with threads

Three sets of 100 machines ran, each for a question that one machine cannot answer, and each after a rehearsal on four.

1. Do 400 nodes now stay within twice the floor, where a packet costs 0.1 ms? Does clearing, which must hear every node, end in time?
2. Does the first loss of a machine still overload every other? Do a hot machine's other shards move, stay moved, and help?
3. Does the code that is to be released do as well, and where are the heads of the late interrupts?

| build | p50, p99, p99.9 in ms | floor | CPU a plan; the floor's | healthy nodes evicted: at the start, later | violations |
| --- | --- | --- | --- | --- | --- |
| 4c2560c3 | 56, 24,871, 44,106 | 31, 104, 172 | 13.1 ms before the faults; 10.7 | 129, 4 | 19,970 |
| d0c23fbe with the changes below | 50, 199, 398 | 36, 154, 271 | 13.4; 10.5 | 0, 0 | 228 late interrupts, half in the warm-up |

Clearing was no trouble. Once the first fault was past, the barrier ended 0.5 to 5 s after an eviction in the first run, and 0.5 to 2 s in the second.

### The first fault overloaded every machine

Before it, the first run's 5 s samples had a median p50 of 50 ms and p99 of 155. Then one machine lost power, and for 30 s the others used 160 cores where they had used 100.
The compilers took 37 of those, up from 2. We take the cause to be that all 400 processes threw their compiled code away at once, since the fault took branches that had never run. Later faults were mild.

Everything else followed. Nearly every node listed its ten or so dead threads as stuck, and the leader made 20 epochs a second, which we put down to those lists. A slow machine's node lost its lease. It rejoined, was dialled by
all the others at once, and lost it again. A hot object on another slow machine gathered 10,000 threads, and took 170 s to serve them.

[Trap limits of 0](compiling.md), fewer lists, fewer epochs and paced handshakes all came before the second run, so it cannot say what each gained. There the same fault cost 2 s of barrier and 7 epochs.

### Handshakes

`Introductions` opens four connections at a time, but `ClassLists` had since made that void: every node wrote to each joiner, and the joiner to all. So a machine began 1,600 handshakes at once, with cold code.
The list now rides on the first connection that something else opens. The cluster was ready after 21 s in place of 40, and no node was evicted.

Sending the list only to a node's partners was weighed. It would leave a node that learns from another empty one without it.

### Placement by load

A hand-over under load leaves each object that is never idle on loan for good. After the first run's six faults that was 1,800 writes a second, each with two more round trips.
So the hot shard is the one that must not move, and the quietest go first.

The planner has no clock, and shards report at different times. With one rate for each shard, those that reported a rising load first would look hot. So each reports a range: the median is of the upper ends,
and a machine gives shards away only by the lower.

Both rows ran on the second set, one after the other, with the same keys on the same machines. The times are medians of the 5 s samples of the same two minutes, before any fault.

| | busiest machine, packets a second | all machines, cores | writes on loan a second | p50, p99 ms |
| --- | --- | --- | --- | --- |
| nothing makes way | 5,470 | 100 | 0 | 50, 202 |
| a hot machine's other shards do | 4,620 | 102 | 950 | 49, 231 |

**So it bought no latency.** Later in the same runs the order was the other way, 212 against 172 to 182. The hottest machines went from 32 primaries to 8, no node's count changed in the next 100 s, and no thread failed.
It stays for the slack: the two machines that fell over in the first run were both hot and slow.

Our guess had been that hot keys make the busiest machines. Mostly slow processors do: one used 1.5 cores for 3,000 packets a second, and another 1.2 for 4,600. Placement does not see that.

The row without it has no figures through a fault. Its power cut was scheduled late, came 57 s after the time that `bench` had been told, and so counted as 2,054 failures without a fault.

### Where the time goes

Of a plan's 13 ms, the nodes' carriers take 4.0, their logs' threads 0.5, the tunnel's process 2.8, and most of the rest is the kernel's work for the tunnel. A third of a carrier's time is in polling, system calls and TLS.
A plan sends 27 frames: 9 calls, 9 returns, 5 for replication, 2 that tell trackers where heads are, and 2 for deadlines.

One client's p50 would rise from 47 to 75 ms for half a minute while the others' did not. That was its host, which took back two of its four cores.

### What grows with the cluster

The simulation's figures are in `docs/scale.md`. A node's frames do not grow. Two things do.

- **A controller's frames** are four a second for each member. At 400 members that is 0.4 cores of such a machine, so 4,000 need large machines for their controllers, or one renewal for each machine.
- **A node's view** takes about 5 MB at 4,000 nodes, and each epoch had it look at every shard and member: 0.4 ms at 1,000 nodes, in a profile of the simulation. The three largest of those scans now skip
  what has not changed. That was not timed again.

Not done: a failover still waits for a silent client, since it may be inside a block whose monitor was on the lost node. Clients that never lock a remote object could be left out, if their first such block had to ask the controllers.
Connections are still between nodes, and keys are still listed shard by shard.

## The eighth round: the late interrupts again

The questions, each of which needs machines that are nearly full of a tunnel's work. A rehearsal on five comes first.

1. Where does each late interrupt among 400 nodes spend its time: in a node's pause, in waiting for a core, in a route, in the network, or on a core that its host did not run?
2. A machine that falls behind sends twice its usual packets. Which are they, and do fewer probes help? With that change, does the step hold?
3. On a full machine the optimising compiler takes as much as the carriers. Does any rank keep it from that?
4. Only if the step holds: are CPU a plan and p50 at 1,000 nodes within 1.25 times those at 400?

No change to the product came of it, and the step missed twice, so 1,000 nodes did not run. The two runs are in `docs/scale.md`.

Each member logged every copy of an interrupt that it got. On each machine a real-time thread read the scheduler's figures every 50 ms, with the time that the host held back (*steal*).

- **Steal explains nearly all of it.** Of 2,365 and 2,491 late interrupts that were traced, 98% and 95% met a machine with a quarter or more of steal during that very interrupt. Five machines had 73% of the first run's heads, and two had half of the second's.
  We did not count how many timely interrupts also pass such a machine.
- **Some no code could save.** On the worst machine even the real-time thread was kept from a core for over 100 ms 79 times, and once for 487.
- **Pauses of the JVM are no longer a cause.** Eight of those interrupts met over 50 ms of them.
- Most of the second run's late interrupts in the warm-up were of one client, whose own host took half of its cores.

The seventh round had 114 late, and a p50 of 1.4 times the floor, on machines with as much steal on average. The two builds never ran on the same machines, so **a regression is not ruled out**. Nor was the tracing's own cost measured.

### A wrong guess: probes

Once a starved machine was far enough behind, it sent 9,500 packets a second in place of 4,400. TCP's retransmissions were up to 900 of them. We blamed the links: each probes as soon as TCP has not acknowledged its bytes, and
all 1,600 of a machine would do so at once. [The patch](attempts/later-probes.patch) waits 500 ms more for the acknowledgement, and complains at the same time as before.

One cluster switched between the two rules every 20 s. For half of each period, a real-time loop took part of both cores on eight machines.

| the loop takes | probes a second that such a machine gets: old, new | late interrupts in each period: old | new |
| --- | --- | --- | --- |
| 36% or 46% | 23, 17 | 54, 14, 12, 23 | 24, 11, 131, 5 |
| 58% or 66% | 33, 20 | 45, 119, 48 | 42, 78, 173 |

So probes were 2% of its frames at most, and the patch was not kept. But the loop never set off the flood. It takes the cores in even turns of 50 ms, and a host takes them for hundreds at a time.
Messages were counted by type only in these trials, so **what the flood consists of is still unknown**, and the patch may yet help there.

### The compiler's rank

A cold machine that is full gives the optimising compiler 0.4 cores, nearly as much as its carriers. Each node has its own session, and the kernel shares cores by session before it looks at ranks. Five settings ran side by side, on 20 machines each,
while a new cluster's load rose to the full rate within a minute. The cores are of the 20 s in which the machines were fullest.

| sessions; the compiler | compiler, cores | carriers that wait for a core | interrupts over 100 ms: median machine, worst | longest pause, ms |
| --- | --- | --- | --- | --- |
| one each; nice 10, as now | 0.47 | 2.2 | 9, 241 | 57 |
| one each; `SCHED_IDLE` | 0.44 | 2.5 | 10, 151 | 90 |
| one for all; nice 10 | 0.41 | 2.3 | 14, 2,418 | 154 |
| one for all; nice 19 | 0.41 | 1.9 | 7, 70 | 146 |
| one for all; `SCHED_IDLE` | 0.40 | 2.0 | 11, 39 | 248 |

No rank takes much from the compiler or helps the median machine, and each had longer pauses. The worst machines cannot rank them, since the hot keys were not spread evenly.
That cluster was overloaded: it fell to half the offered rate, with a p99 of 35 s.

### What should come next

- **Placement by slack.** A machine that stays short of CPU should give its primaries away, and take none back on rejoining. The same few machines were starved for minutes. That should mend the p99, but not the interrupts of the first seconds.
- Count messages by type on a machine that is stopped for 300 ms at a time, to explain the flood.
- Run the seventh round's build and this one in turn, on the same machines.

## The figures of the eighth round

These stood in `docs/scale.md` until [later runs](full-size.md) replaced them.

On 100 machines of 2 cores, 400 nodes carry Kestrel's 7,700 plans a second and 29,000 live threads through the loss and return of machines, and every counter is right.
They do **not** hold that rate. Their p50 is within twice that of [the floor](../docs/benchmarking.md#the-floor), but their p99 is not, and one interrupt in 150 is late.
Nearly all of those meet a machine that its host has starved of CPU. Nothing larger has run outside the simulation.

### Method

There were two runs, on different machines, with 2,000,000 objects, default settings and TLS. Their builds, a4c44a5f and 25393262, came shortly before 0.5.0.
The commands are those in [deployment](../docs/deployment.md) and
[benchmarking](../docs/benchmarking.md#on-an-existing-cluster). The *floor* is a bare program that sends only the load's messages; its figures are the median of three runs of 12 s on the
same machines, without faults.

- The machines were virtual, with 2 cores and 8 GB, and ran four nodes each. The controllers had three more. Five of 4 cores shared the load.
- Their speeds can differ by a factor of two. Their hosts held back 8% and 5% of their time on average, and 32% and 54% on the worst.
- The network was a tunnel in user space, with a round trip of 2 ms or more. It ran on the machines' own cores, so "CPU" includes it.
- CPU and packets are from `/proc`, summed over the nodes' machines. The builds also traced every interrupt.
- The cluster started cold, made its objects, and warmed up for 105 s in the first run and 227 s in the second. Then came 480 s with a fault every 70 s: a machine's power cut, a machine's pause, a machine cut off,
  a machine's power cut together with the loss of the leading controller, a node's pause, and a node's kill. Each came back within about 30 s.
- In the second run another machine was lost for good, unplanned. That run's CPU, packets and floor are of the other 99.

### Results

| | first run | its floor | second run | its floor | ratios | goal |
| --- | --- | --- | --- | --- | --- | --- |
| plans done a second | 7,702 | 7,697 | 7,695 | 7,688 | | |
| p50, ms | 75 | 45 | 53 | 32 | 1.7, 1.7 | 2: met |
| p99, ms | 846 | 226 | 980 | 161 | 3.7, 6.1 | 2: **missed** |
| p99.9, ms | 2,472 | 383 | 3,713 | 248 | 6.5, 15 | 2: **missed** |
| CPU a plan, ms | 14.9 | 12.2 | 14.7 | 12.4 | 1.2, 1.2 | 1.5: met |
| packets a plan | 45 | 46 | 46 | 46 | 1.0, 1.0 | |

| through the faults | first run | second run |
| --- | --- | --- |
| wrong counters | 0 | 0 |
| cancels; their p50 and p99 | 371,143; 7.7 and 142 ms | 370,086; 5.8 and 136 ms |
| **interrupts over 200 ms;** the slowest | 2,368; 2.4 s | 2,447; 3.2 s |
| those in the warm-up | 317 | 627 |
| **failure errors over 5 s;** the slowest error | 5; 7.2 s | 0; 3.7 s |
| **evictions of running nodes** | 0 | 8: a starved machine's four, twice |
| plans that failed and were started again | 14,985 | 25,469 |
| **of those, with no planned fault** | 9 | 10,360, nearly all by those evictions and the lost machine |
| fewest plans done in any 5 s, of the offered rate | 92% | 95% |

### Where the time goes

The mean machine needs 1.15 of its 2 cores, of which its nodes take 0.45. Most of the rest is the tunnel's. When a host holds back half of the time, packets queue on that machine
for hundreds of milliseconds, and its nodes wait for a core. Weft leaves its shards there. A plan visits about seven machines, so one such machine in 100 sets the p99.

| a late interrupt's head, after the warm-up | first run | second run |
| --- | --- | --- |
| was on a machine whose host held back a quarter of the time or more, just then | 81% | 73% |
| was elsewhere, but the interrupt went through such a machine | 17% | 23% |
| was on another full machine | 2% | 2% |
| none of those | under 1% | 3% |
