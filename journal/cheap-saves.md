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
