# The write path, replaced

**Problem.** Storing a write of 16 bytes took 16,800 instructions on the primary. The store, replication and the sets of records were 29% of the nodes' profile.
The entry was unpacked, compared, checksummed, patched and packed again. Each record was parsed into an object on each node that it passed. And each of a write's two records went to the tail,
the log and both backups by itself. Under a crowded node's options a call costs 20 to 30 instructions and `Out.raw` 80, so the number of layers counts more than what each does.

**The budget was 2,000 instructions, and was missed.** A write takes about a third of what it did. The CPU of `peak` hardly moved. The product grew by 800 lines.

## What replaced what

| layer | before | now |
| --- | --- | --- |
| a record | varints, made a second time for the thread's set | [a fixed header](log-format-4.md), encoded once. A small one takes about 47 bytes, for 35 |
| a cell | unpacked, patched, packed | still packed, but an edit overwrites or inserts its own words, found by counting the mask's bits |
| naming and checking an entry | its hash, and a CRC of the old entry | its hash, and its version |
| tail, log, backups, the disk's queue | once for each record | once for a shard's run of a batch |
| an acknowledgement | worked the quorum out from the map | compares pairs that were chosen for the view |
| a set | an object for each record, and a cache of those | the bytes that arrived, and two arrays of numbers |
| the guests' bytes | summed over all copies every 2 ms | one counter |

## Instructions

By `bin/steps`, on 4 nodes. These are means of 2 to 10 visits, or of 7 to 63 arrivals, and sets differ in size from run to run. Its batches are short, so few runs have two writes.

| | f70612c7 | da17dc7d |
| --- | --- | --- |
| **a write, from `ShardWriter` down** | **16,800** | **5,400 to 6,400** |
| of that, logging the guests | 6,100 | 2,400 to 2,800 |
| the table, with the record | 6,800 | 2,100 to 2,500 |
| the tail, the log and the feeds, for its own record | 2,300 | 150, and the run's cost at the batch's end |
| noting it in the sets | 1,300 | 460 to 540 |
| comparing two states, before that | 1,650 | 1,100 |
| finding and unpacking a cell | 1,700 | 1,000 |
| a set arrives with a call; with a return | 1,000; 2,400 | 600; 550 |
| a set leaves with a return | 1,900 | 1,100 |

Later small changes, to the comparison of keys, the fetching of cells and acknowledgements that save nothing, were not measured by themselves. With them and with frames that leave,
whose sets are smaller, a write took 3,400 in the mean of 7 visits.

## CPU

On an AMD EPYC guest of 32 cores that ran nothing else, three runs of each version in turn. CPU is in µs a plan, and times in ms.

**This change alone.** `peak` ran at 7,000 a second on 6 cores, with 400,000 objects and no kill. `hot` ran beside it on 12, with windows of 6 s. The first run before the change lost 29 s to the host.

| | before (ede890d3) | after (da17dc7d) |
| --- | --- | --- |
| `peak`: CPU | 773, 721, 755 | 754, 754, 766 |
| the nodes' carriers | 598, 557, 588 | 568, 571, 558 |
| the same over the clients' carriers, whose code did not change | 11.0, 11.1, 10.9 | 10.3, 10.0, 10.5 |
| p99 | 139, 111, 154 | 109, 95, 378 |
| `hot` at 7,000: p99 | 5,808, 64, 69 | 31, 20, 66 |
| `hot` at 11,000: plans done a second | 8,958, 9,497, 9,514 | 9,234, 11,105, 11,062 |

So the total shows no gain, and the ratio suggests 7% of the carriers. In a profile these layers are now about 90 of the carriers' 420 µs. The largest parts are waits for memory:
about 21 µs to reach the cells of a plan's 21 changes, and up to 16 in copies. A write touches some 40 lines, most in its shard's own objects, and other processes empty the core's cache between batches.

**All work up to 1b834e11,** which includes frames that leave with their calls. This is `bench peak --rate 7700 --kill-node --seconds 30`, with the three clusters of a version side by side.

| cores | version | held | p50 | p99 | CPU | resident, GB |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | f70612c7 | 0 of 3 | 40, 27, 30 | 101, 67, 64 | 911, 878, 904 | 9.8, 9.5, 9.9 |
| 8 | 1b834e11 | **3 of 3** | 20, 20, 21 | 39, 42, 42 | 843, 866, 870 | 9.3, 9.5, 9.7 |
| 6 | f70612c7 | 0 of 3 | 108, 51, 55 | 2,296, 137, 148 | 742, 720, 733 | 10.1, 9.6, 10.0 |
| 6 | 1b834e11 | 0 of 3 | 30, 34, 35 | 80, 84, 92 | 684, 692, 690 | 9.2, 9.3, 9.1 |
| 6, with `-Xmx1536m` | f70612c7 | 0 of 3 | 99, 60, 67 | 1,781, 205, 1,425 | 744, 738, 744 | 6.6, 6.4, 6.4 |
| 6, with `-Xmx1536m` | 1b834e11 | 0 of 3 | 37, 39, 33 | 99, 91, 75 | 715, 721, 701 | 6.4, 6.4, 6.3 |

- **CPU a plan follows the cores.** Every cluster used 81 to 96% of what it had, since spare time goes into smaller batches. So a cheaper path shows in the latency at a fixed number of cores, and hardly in the CPU.
- **Memory is the heaps' growth, and not the store.** That limit makes `HeapRoom` allow 192 MB for 512, which saved 2.8 GB for 3% of the CPU. It was not tried on 8 cores, where the p99 has little to spare, so the default stays.
- **The price is disk.** The cluster's files took 4.8 GB in that run, and twice 6.6, for 3.6 to 3.8 and once 4.9. Records are a third longer, and each is logged about 13 times. The log's limit is the same multiple of the live data.
  The bound on what a head carries rose from 1 KB to 1,400 bytes, so that it is as many records.

## What failed, or was not built

| idea | result |
| --- | --- |
| Forcing 45 more of the path's methods inline | No gain. The compiler then left the insides of each `VarHandle` access as calls, and finding a cell took 1,200 instructions for 980 |
| Plain cells, to edit them in place | Not needed, and they would take 2.4 GB in place of under 1 |
| `O_DIRECT` or `O_DSYNC` for the log | In a C loop on a busy guest, a commit of 40 KB took 200 to 290 µs of CPU in all four ways |
| A set as one flat run, merged at each union | Not built. A thread that writes many times on one node would copy its whole past each time. Links stay, and each has a run |
| Sending runs only at the primary's commits | Not built. By estimate it saves 1,200 instructions a write, and adds 1 to 2 ms to each save |
| Shards with the same three nodes share a stream | Not built, since terms, cuts and moves are all by shard. It is the largest step left: runs and acknowledgements are nearly half of these layers' instructions, and it would leave fewer objects to miss |
| Guests as ranges of the tail's pages | Not built. It would save one copy into cold memory on each of three nodes, about 3 µs a plan by estimate |

## Wrong guesses

- **That a third of the instructions would mean a third of the time.** What went was mostly code that ran on data already in the cache.
- **That the disappointing total came from code that was not yet optimised.** After 45 s, 2% of the carriers' samples were in such code.
- **Two mutants of the opening's rules survived,** since the version now refuses the patches that their tests replayed. A test with whole values catches both.

## An upgrade after a crash

Four nodes of 0.6.0 were killed in mid-load, with their controllers, and opened by 056bc07d. All 25,942 acknowledged writes were there, and each state was as its count implies. After more load and a second such kill, so were all 137,717.
The states grew and shrank across 1,400 and 4,000 bytes, and three reached megabytes. That is one run, and a kill keeps the page cache, so it is no power cut.
