# One log that holds its own snapshots

**Problem.** A node has up to millions of small values in a few dozen shard copies. A save may cost a few microseconds of CPU,
disk use and restart time must be bounded, and a copy must be sent to a peer while it is written to.

**Choice.** Tables are read in hash order, so a receiver knows from a key's hash whether it has the key yet. It applies the
changes for the part that it has, and drops the others. That needs no copy-on-write and no history. Compaction is the same scan
appended to the log, so there are no snapshot files, and one recovery path. Separate snapshot files were not built.

**The commit.** CPU of the writing thread for each commit, in three rounds of 2,000, on ext4 in a busy 32-vCPU virtual machine:

| | 1 KB | 16 KB |
| --- | --- | --- |
| zero-filled file, write and `fdatasync` | 67 to 79 µs | 56 to 88 µs |
| zero-filled file, `O_DIRECT` and `O_DSYNC` | 59 to 67 µs | 58 to 87 µs |
| growing file, write and `fdatasync` | 100 to 103 µs | 149 to 182 µs |

Direct writes saved about a seventh on small commits and nothing on large ones, and not every file system allows them. So
`fdatasync` stays. The cost is for each commit, hardly for each byte, so a busy node spaces its commits a millisecond apart.

**Restart.** 750,000 values of 200 bytes, changed at random, on the same machine:

| | restart |
| --- | --- |
| log up to 2.5 times the live data, one thread, a new array for each file | 4.1 to 6.9 s |
| 1.75 times, four lanes of shards, one buffer | 1.3 to 2.2 s |

The first guess was 150 ns for replaying a change. It was about 1 µs, two thirds of it in the lookup's cache misses. The tables took
230 MB of heap. A read, delta, apply and append took 1.2 to 2.3 µs, and logged 62 bytes, 32 or so of them the key.

**Values that look like frames.** Recovery looks for frames at every multiple of 8, and a recycled file holds old values. So
14 KB of bytes laid out like headers stopped all three copies from starting, or passed for records. Zeroing a file before its
reuse would double the writes, and leave the same hole inside a torn frame. A salt mixed into the checksums closes it, but
dies with the `identity` file, and the folder with it. So the salt stands in each frame's body, added to the frame's offset. The
header kept its layout on purpose: format 1 takes a folder whose frames and `identity` it cannot parse for an empty one, and
would have deleted the log after a downgrade. Now it refuses by name.

**Read errors** used to end the start, though they are how bad sectors show. A file that fails is now read again in blocks of
4 KB, and counts as damage even if no frame is missed, since the bad block may hide the last ones.

**What the tests found.** A crash while damaged files were being set aside could leave the rest looking like a healthy old part
of the log, which compaction then recycled. The salvaged log now starts one position late, so any file left behind is damage again.

## What stalls a sync

Runs that shared a disk had p99s of 300 to 950 ms, with no known cause. So a probe synced 4 KB every 20 ms for about ten minutes, beside several clusters and builds. It read the device's counters around each sync.

| suspect | finding |
| --- | --- |
| Others' unsynced writes | 14 syncs took 30 to 134 ms, and during each the device wrote 38 to 405 MB. Four came in a row, for 320 ms together. Zeros are synced every megabyte, and a mean commit was under 50 KB, so those bytes were hardly a log's |
| Zeros for new files | A file took 30 ms. With that going on throughout, a node's syncs had a p99 of 2 to 5 ms |
| Compaction | It adds half or more to a commit's bytes, and no stall showed when it began |
| **Deleting files** | A bare program deleted 96 files of 16 MB on eight threads, on ext4 mounted with `discard`. For those 0.2 s a sync's median was 13 ms, in place of 0.4 |

Copies that were filled together free no file until the last has had its snapshot. Then most of the log goes at once, and at about the same time on every node.
So files are now deleted at about 60 MB a second, and those that wait can still become spares. **That burst was not caught in a cluster,** since the traced runs ended before their first compaction did, or just as it did.

One stall is not the disk's deletions: `hot` had a p99 of 384 ms between 25 and 30 s into its load, before any file was freed. We suspected placement by load, but it is more likely [the first compaction](hot-locks.md#the-stall).
