# Fewer records and bytes for each save

**Problem.** Once [records travelled](keep.md#against-the-design-before), `hot` saturated at about 5,000 plans a second, where it had reached 8,900. Guests had also tripled the logged bytes.

A profile of `peak` (4 nodes, 2,500 plans a second, 3 full cores) gave compaction 49 of the nodes' 800 µs a plan, zeros for new files 15, and the log's thread 26. One cache miss took 350 ns on that guest, and a snapshot
has one for each entry. Counters on `hot` showed that sets reached their bound of 16 KB, so that the holder of the hottest lock waited for a disk. A record died only once every node had saved it for itself.

## The changes

| change | why |
| --- | --- |
| A small patch names its key by a hash of 4 bytes, and its check covers the key | The key was 33 of a record's 71 bytes. Numbering the classes would have saved less, and needs a table that all logs share |
| A busy log has headroom, in which compaction writes half as much as the others | It ran in bursts of a chunk for each commit |
| The holder of two monitors waits only above 16 KB | A thread that had not itself queued waited above 1 KB, with hot locks held |
| A node starts at most one flush a millisecond for sets that nobody awaits | A busy log commits only every 2 ms |
| A head tells the next node how far its own node's logs have saved (`HomeSaves`) | A record then stops travelling about one hop after its home has saved it |

## Measured

`hot` had 8 nodes, 1,000,000 objects and 12 cores of an AMD EPYC guest, with windows of 5 s. Two such clusters and one of `peak` ran side by side, with switches for the changes.
Refusals are sets over 16 KB in about 6 s, at about 7,000 plans a second. A thread that wakes early is counted again.

| variant | p99 at 7,000, ms | plans ended a second, of 9,000 | refusals |
| --- | --- | --- | --- |
| none of the changes | 7,926; 2,050 | 6,755; 7,934 | 250 to 1,050 |
| hashes, headroom and spaced flushes | 53; 115 | 6,911; 8,046 | 150 to 370 |
| two monitors and spaced flushes | 663 | 7,435 | 1,000 to 1,400 |
| those four | 7,729; 189; 29 | 6,587; 6,559; 6,236 | 800 to 1,350 |
| the same, with flushes not spaced | 1,494 | 6,054 | 1,250 |
| the same, spaced by 4 ms | 63 | 6,155 | 1,050 |
| the same, with commits 0.7 ms apart; not kept | 2,382; 934 | 5,842; 8,073 | 850 to 1,300 |

A second series ran in turn with bdbeb7dc, the design before. **The host was busy, and most of all during the earlier runs,** so these are no clean comparison. Each cell has three runs.

| variant | CPUs waited for the host, s | p50 at 9,000, ms | plans ended a second, of 9,000 | refusals |
| --- | --- | --- | --- | --- |
| bdbeb7dc, the better of two clusters | 335; 132; 83 | 1,794; 1,601; 694 | 6,342; 6,500; 7,066 | |
| **all five** | 415; 100; 10 | timed out; 17; 5.3 | timed out; 6,899; 8,978 | 20 to 120 |
| all but the rule for two monitors | the same | timed out; 23; 7.1 | timed out; 6,653; 8,766 | 10 to 110 |

In the quiet run all five held only 6,000: the p99 was 212 ms at 7,000, 133 at 8,000 and 55 at 9,000. No counter that was read was wrong.

`peak` on 4 nodes and 7 cores, at 3,850 a second, took 1,113, 1,095 and 1,079 µs a plan without the first four changes, and 1,087, 1,016 and 1,054 with them. Its p99 went from 49, 43 and 51 ms to 39, 37 and 42.
A hop carried 166 bytes for 247, and a quarter as many sets were over 1 KB. The notes added no measurable gain there.

The headroom in these runs was 2 and 1.5 times the live data. Both broke the test that bounds disk use, so it is now equal to the live data, and **that was not timed**. Nor were hashes and headroom timed apart.

## Wrong guesses

- **The waits at 1 KB were to be the cause.** Ending them alone made sets larger, and gained nothing: those waits had been pruning the sets.
- **Huge pages for the tables** were to shorten the misses. With glibc's switch for them a miss took as long. Whether the pages were granted was not checked.

# What saving costs on full cores

**Problem.** In `peak` at 7,700 plans a second on 8 cores, saving took 221 of the nodes' 709 µs a plan, against a budget of 82.

**The roofline is memory's latency.** On that Intel guest a miss that waits for the last took 450 to 500 ns, and 115 to 135 ns in a tight loop. With 25 instructions between
them misses hardly overlapped. Eight nodes share the cores, so each batch starts with cold caches, and meets each shard's fifty or so objects about once.
No method had over a tenth of any row below. Each column is one profile of 10 to 20 s, on a machine whose other cores were full.

| µs a plan | before | backups apply in batches | and fewer cold objects |
| --- | --- | --- | --- |
| sets of records | 51 | 49 | 51 |
| the primary: reads and writes | 41 | 40 | 44 |
| its guests | 10 | 11 | 9 |
| flushes, acknowledgements and patches | 20 | 23 | 20 |
| backups | 59 | **39** | 40 |
| the log's thread | 29 | 37 | 29 |
| zeros for new files | 10 | 17 | 4 |
| compaction | not begun | 15 | 9 |
| calls, which did not change | 307 | 277 | 326 |

The last column also had less inlining. The three rows before the last depend on where compaction stands.

| change | gain |
| --- | --- |
| A backup leaves small patches and guests in its tail, and applies 32 KB at once | 20 µs. The price is that a change which does not fit is found after it is logged |
| One cursor for all tables; a key's newest record found by hash; a shard's newest stamp before the cache of records; one walk for each save | none that shows |
| Tails grow only to their limit, which is a third lower | 40 MB of a node's live heap become at most 17, by calculation |
| A patch ends with a run over the stored value's trailer | a write logs 92 bytes of guests for 107 |
| Compaction is paced by its deadlines | see below |

## Even compaction

Copies that are filled together are due together, so no file is freed until nearly all have had their snapshot. The compactor wrote half as much as the others, used up its headroom, and then wrote twice as much.
In `peak` that took it from 9 to 26 µs a plan, and a commit from 30 KB to 74. At full size that falls into the minute after the warm-up.

It now asks of each copy how much must be written before its snapshot ends, and how much room is left until then. The highest of those ratios is its share.
In `RecoveryTest`'s model of that load, the highest share of any period fell from 2.17 to 0.87, and later rounds from up to 1.14 to 0.5. An overloaded loop, as after a kill, writes next to nothing while the share is under 1.

## Tried, and not kept

| tried | result |
| --- | --- |
| `O_DIRECT` for the log's files | The log's thread took 43 µs for 37, and the zeros 6 for 17. That does not repay a second way to write |
| Patching a cell in place, with no draft | 390 to 440 ns a patch either way |
| [Huge pages for the cells](attempts/huge-pages-for-cells.patch), aligned and known to be granted by the same call in C | In C they halved an overlapped fetch. In Java they took about a tenth off it, which is under 3 µs a plan |
| A bound of 2, 4 or 16 KB for a set that leaves, in place of 1 KB | With saves of 4.5 ms, waits a plan fell from 2.08 to 2.01, guests grew by 9%, and the p99 stayed at 60 to 96 ms, in 16 windows of 10 s. With saves of 10 ms, 4 KB gave 2.03 for 2.26, and a third more guests |
| A bound of 0.5 KB | A third fewer guests, but 2.63 waits |
| Commits 8 or 16 of the loop's gaps apart, in place of 4 | With 16 there were under half as many commits, but a save took 14 to 18 ms for 10 to 12, and a write logged 30% more guests. CPU and the p99 stayed within the noise of nine windows, at 4,800 plans a second on 6 cores. So a cap near 3 ms, which would double the commits, was not built either |

## `hot` does not wait for saves

Counted at about 5,900 plans a second on 12 busy cores: a hop carried 560 bytes, and eight times a second a set was over 16 KB. Sets, guests and the store took about a sixth of the nodes' CPU.
Lifting that bound, commits 0.5 or 8 ms apart, or no flushes for large sets did not raise the rate. The hottest lock is held for about 2 ms, across a dozen hops, and that is the ceiling.

# A search for a cheaper structure

**Problem.** Small trims had stopped paying, and 80 µs a plan were to come from a change of structure. **None was found.**

`peak` ran on 4 nodes and 4 cores of an AMD EPYC guest, at 3,850 plans a second with 1,000,000 objects. The guest has no hardware counters, and its other cores and its disk were busy.
Each column is one profile of 20 s, and the two ran in turn. The last three rows are medians of seven or eight windows of 5 s.

| µs a plan | before | with the changes below |
| --- | --- | --- |
| sets of records | 48 | 46 |
| the primary | 36 | 37 |
| its guests | 8 | 7 |
| flushes and acknowledgements | 23 | 27 |
| backups | 31 | 32 |
| the log's thread | 46 | 48 |
| compaction and zeros, which depend on where compaction stands | 15 | 8 |
| **saving** | **206** | **206** |
| the rest of the nodes | 366 | 379 |
| bytes of guests | 924 | 742 |
| a save's mean time, ms | 5.4 | 4.6 |
| its p99, ms | 14 | 10 |

A plan's p50 and p99 were 34 and 165 ms before, and 29 and 76 after. A second pair, with 600,000 objects and no profiler, gave 33 and 88 against 27 and 76. There was no third.

| change | gain |
| --- | --- |
| [A busy node flushes to every copy](flushing.md#a-busy-node-asks-every-copy) | the shorter waits, for about 4 µs of acknowledgements |
| A patch's literal ends at its last changed byte, where it took whole words | the fewer guests, and as much off each record |
| A logged change has no stamp if it follows its copy's last | about 10 bytes for each write and copy, by calculation |

**A save's 4.8 ms** were two hops, the wait for the next of commits 3 ms apart, 0.25 ms until the log's thread ran, 0.55 for the write and the sync, and 0.4 until the loop heard of it.
A plan waited 2.0 to 2.06 times, which is about the workload's floor.

| tried | result |
| --- | --- |
| Commits 6 or 10 of the loop's gaps apart, in place of 4, in six windows each | The log's thread took 37 and 29 µs for 46. A save took 4.3 and 6.1 ms for 3.8, and guests grew by 11 and 17%. A millisecond buys about as much CPU in the loop's own gap, so 4 stays |
| No lookahead on the primary | 33 µs for 33 to 36. The misses only move |
| No cache of records for sets under 512 bytes | about 2 µs, which is within the noise, and some more guests |
| glibc's huge pages for the cells | Fetching them took 15 µs for 18.5, in one profile that was 3% faster overall |

**Wrong guesses.**

- **The loop that fetches cells looked badly compiled.** It took 330 ns a cell where C took 57. But a loop over raw addresses was as slow, and a minute later the same code took 90 to 185.
  In each run five lines took about five times as long as one. So the cost follows the lines touched, and what else uses the host's memory.
- **A sync of a zero-filled file was to write no metadata.** This ext4 has no journal, and writes the inode at each sync. That is 9 of the thread's 50 µs.

Three designs were only estimated from the profile, at 5 to 10 µs each: one tail for all copies, backups that apply patches only at a snapshot, and no guests for the third copy. Each would slow a failover.

A later profile of the same load found nothing more to cut in the store's own code. In µs a plan: the log's thread 47, of which 36 were the write and the sync; fetching cells 25; applying patches 20;
tails and guests' pages 10; and waking the log's thread 5. One entry for a write and its guests might save 6 to 13, and was not built.
