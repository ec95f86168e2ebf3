# What the loop's turn can and cannot save

**Problem.** All that a node does besides running calls took about 260 µs of a `peak` plan: the loop's turn, and the log's thread. [The model](core.md#the-model-holds-through-a-kill) does a whole plan in 130 to 160.
The goal was 140, by replacing the sockets' layer, the links and replication's steady path.

**The goal was missed, and no layer was replaced.** Each was first switched off or rearranged in a running cluster, to see the most that replacing it could gain. That was 5 to 20 µs each. The changes that were kept save 9 to 17, and shorten the tail.

## Method

8 nodes ran on 4 cores of an AMD EPYC guest whose other cores were full, at 3,600 to 4,500 plans a second with 150,000 or 200,000 objects and no kill. Every 0.4 s all processes drew the same variant anew.
Each slot's CPU, of the nodes' carriers and logs, is compared with the eight slots around it. Two minutes then resolve about 5 µs of 650, while the host's drift is over 100. Gaps were fixed unless they were the subject.
[The probes](attempts/turn-probes.patch) have the switches and the script. Several of them break the promises.

## One batch

At 4,500 plans a second a node ran a batch every 2 ms, which is 0.9 for each plan.

| for each plan | count | µs | the model |
| --- | --- | --- | --- |
| writes to sockets, of 11 KB together | 6.3 | 53 | likewise at most one for each peer and batch |
| reads; the bare acknowledgements that TCP sends during them | 5.7; about 1.5 | 21; of which 9 | likewise |
| looks at epoll; the gap's sleep | 2.7; 0.9 | 10; 19 | likewise, but it does not look again |
| commits, of 8 KB together. Each is three requests to the disk and four wake-ups | 0.24 | 44, and 6 to hand it over | likewise, on a thread of its own |
| the Java code of `net` and `link` | | 30 | messages are read and written in place |
| backups: runs of records | 11 | 23 | one message for each stream |
| acknowledgements, and waking those who wait for a save | 3.7 | 17 | one for each stream |
| arrivals: calls, returns, and small messages about resting threads | 8.3, 1.5, 3.5 | 58 | one report |
| timers, the batch's end and compaction | | about 27 | none |

**The kernel's part is the model's already.** Ten C processes with cold caches took 77 to 96 µs a batch for six writes and their reads, and 20 to sleep. The model is cheaper for each plan because its batch has about twice as many plans.
Nearly every packet carries a head, so few could ride on others.

## The most that each could gain

Changes in µs a plan. Each figure is one experiment, with a standard error of 3 to 7. In one, the plain variant seems to have come out about 10 low, so its figures are the last of each cell. In another the cluster was still catching up.

| switched off, or changed | change | so |
| --- | --- | --- |
| no log takes guests | -7, +10 | smaller records and fewer copies of guests cannot gain much |
| heads carry no records, so there are hardly any guests either | -21, -3 | |
| backups only log the bytes: no table, tail or guests | -12, -13, -6 | applying later or in bulk would gain a part of that |
| both of those | -34 | |
| no `fdatasync` | -20; the log's thread took 33 less | |
| no reports to trackers or bases | -10, -17, 0 | |
| **those reports go on a beat of 32 ms** | **-9, -17** | kept |
| batch-end tasks run once a batch, not once a round, and links use two small buffers in turn | +2 | not kept |
| a save empties only its own link; with the batch-end tasks | -4 | 4% more guests; not kept |
| runs go to the backups at most every 3 ms | -1 | saves take 1.5 ms longer |
| all logs commit on one beat; runs also leave only in its second half | +1; +4, +4 | the answers spread over three batches all the same |
| no second look at the sockets | +4 | hops are slower |
| the log's thread pre-empts nobody | +3, -5 | |

In the C test, UDP with `sendmmsg` saved 27 µs a batch, and Reno and edge-triggered epoll nothing that showed. UDP would need a record layer and a congestion control of our own.

## CPU against latency

With [bound leaders](home-cores.md). Latencies are of a plan's way out.

| variant | change in CPU | p50 |
| --- | --- | --- |
| commits 3.5 ms apart, for 6.8 | +32 | -11% |
| gaps of 1 ms, for 1.7 | +37 | -27% |
| all loops wake on one grid of 2 ms | -27, -17 | +11%, +18% |
| a timer slack of 1 ms, at as many batches | -16 | +13% |
| a steadier gap that is 10 to 16% longer | -13, -10, -22 | -6%, -5%, +10% |

Loops that share a core fall into turns by themselves, since a gap counts from its batch's real start. To wake them together saves timers and idle spells, and undoes that.
So all of these lie near one line, and none was kept.

## What was kept

| change | gain | cost among 4,000 nodes |
| --- | --- | --- |
| Reports to trackers and bases are *chores*, which all members do on one beat | 9 ± 6 and 17 ± 4 µs, which is as much as to send none | The same messages, up to 32 ms later. A member with no chore sets no timer |
| A paced node lets a head leave with 4 KB of records, for 1,400 bytes | Waits for a save fell from 2.08 a plan to 2.02. In three experiments the p99 fell by 6, 8 and 13% on the way out, and by 2, 15 and 13% on the way back. CPU changed by +4, -6 and +7, and guests grew by a tenth | None, since a node with little to do is not paced |
| The guests' pages are used again | They were 8% of a node's allocation, and are no longer among its 45 largest sites. CPU was not measured | At most 3 MB on a busy node, and none at rest |

None of them was timed through a kill, or on `hot`.

## Wrong guesses

- **That a layer's share of the profile is what removing it saves.** Sets, guests and the backups' tables have about 70 µs there, and gave 34. Many misses just move to the next code that touches the line.
- **That a cheap kind of work is cheap to leave alone.** The reports had 10 µs in the profile and were the only clear gain, since each batch had about one.
- **That the sets' arrays were much of the allocation.** They are 4%, so they got no arena.

## What stands in the way

Sockets, sleeps and commits take about 165 µs at these rates, and follow the number of batches and commits. Both can be lowered only at the price of latency, as above.
The rest is spread over hundreds of methods, of which none has over 6 µs.
