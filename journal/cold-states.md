# States on disk

**Problem.** Every copy of every object was in memory. Nodes with 384 MB refused new objects at 141 MB of data, beside empty disks. `Weft.keys` of a class with 10 objects
took 3.8 s beside 6,000,000 others. [The design](../docs/internals/storage.md#cold-values) keeps a stub in the table for each value that is in a file of our own.

[The manual](../docs/performance.md#more-data-than-memory) has later figures. Those here are from three cores of a guest whose other cores and disk were very busy. Each is of one run, unless several are given.

## Our own files, or RocksDB

[The trial](attempts/cold-states-in-rocksdb.patch) stores 7,500,000 values of 200 bytes, which is one node's share of 20,000,000 objects on 8 nodes. Ours is the whole store, with its log.
RocksDB 11.8 stands alone, with no log, a Bloom filter and no compression. Both read on another thread, as a node must.

| | own files | RocksDB |
| --- | --- | --- |
| a read from the device: median, p99 | 183, 761 µs | 196, 808 µs |
| from the page cache | 88, 170 µs | 84, 161 µs |
| CPU for that read | 89 µs | 68 µs |
| CPU to store a value | 6.5 µs, with its logging | 7.0 µs, without |
| memory for each value | **71 bytes** | **3.6 bytes** |
| restart | 3.8 s | 0.2 s |
| disk | 2.6 GB, with the log | 1.6 GB |
| dependency | none | a jar of 92 MB, with native code |

**RocksDB wins on memory by twenty times, and that is the price of this choice.** It wins only if the keys leave memory too, and then much else must wait for the disk:

- An edit names its entry by a hash and a version, and has no key. A backup would need a second index, or would stop its stream at each cold entry.
- A feed's order needs each version, and `keys` each key.
- Its files and our log would be two durable things to keep in step through a power cut, an old disk and a staged copy.
- The simulation could run none of it.

With the keys in memory, it would cost what ours does, and the jar besides. It was not wired into a node, so these four are reasons and not measurements.

## Choices

| question | chosen | not chosen |
| --- | --- | --- |
| where cold values lie | Files of their own | The log itself. Compaction would copy years of data again and again, and a restart would read it all |
| a patch meets a cold entry | It is put off beside the stub. So no writer, opening or replay ever waits | Stopping the backup's stream until the read ends. Everything that needs the table would have had to wait too |
| a restart | The log has each cooling and warming, so it needs the memory that the node had | Cooling again during the replay, which would write while it recovers |
| which go | Eight degrees of heat in spare bits of the cell, and a hand that goes through the slabs | One bit: by arithmetic, a filing of 20 MB a second turns the hand faster than live objects are called. A list in the order of use: 8 bytes and two misses for each call |
| a read by a call | It stays cold until its second read within a minute | Warming at once. An audit by calls would write every state twice more |
| a damaged value | That key is fetched from any copy with its version | Replacing the whole copy. Three copies with one bad sector each could then never mend |
| a caller that forgets to fetch | It blocks, is right, and is counted | An exception, which would turn a slip into a failure |
| keys by class | A list of hashes for each class, 6 bytes a key | A table for each class, which an edit with no key could not find |

## Measured on a cluster

Three nodes each had 192 MB of heap and as much outside it, and a copy of everything. 200 plans a second went on among 6,000 live objects. 2,020,000 objects of 2,000 bytes were filed, which is ten times a node's memory.

| | first run | second run |
| --- | --- | --- |
| filing | 12,300 a second, none refused | 12,200 a second, none refused |
| the plans' p99 before, in three windows of 5 s | 10.5, 10.7, 10.7 ms | 22.9, 31.6, 6.0 ms |
| after | 10.1, 9.1, 13.1 ms | 10.3, 5.1, 10.9 ms |
| during the filing, which took all the cores | 220 to 250 ms | 230 to 280 ms |
| a cold call on a new thread, with the files out of the page cache: median, p99 | 2.0, 10.3 ms | 1.1, 10.3 ms |
| `keys` of 10 objects: the first call; four more | 108; 27 to 41 ms, with a call for each shard | 65; 3 to 11 ms, with one for each node |
| a scan of all | 43 s | 42 s |
| the plans' p99 during that scan; in the 5 s after it | 530; 7.3 ms | |
| a node is killed, and starts 6 s later: ready after its start | never; see below | 1.3 s |
| a node's disk is lost: ready again | | 127 s, for 4.2 GB |
| all nodes are killed: ready again | | 19 s, and every object was right |

On a disk of 400 MB, one node refused with `RefusedError` after 101,300 objects, with 107 MB left. All were right. After three in four were deleted, it took 30,000 more.

**The main job never cools,** since it uses under half of its budget. What it pays is the heat, and the list of each class. A read and an edit, with the backup's edit, took these times in ns, in three runs in turn.
The machine's noise is larger than any difference. `bench peak` itself was not compared.

| | before | after |
| --- | --- | --- |
| among 3,000 entries | 285, 241, 277 | 307, 240, 265 |
| among 750,000 | 3,170, 2,560, 3,210 | 2,360, 2,850, 2,880 |
| making one of those | 1,260, 1,010, 1,100 | 1,150, 1,340, 1,570 |
| bytes for each | 98 | 103 |

## What failed

| guess | what happened |
| --- | --- |
| A chunk can wait until all its cold values are at hand | Others went cold meanwhile, and one seed's copies took most of a minute. A section now ends before the first that is missing |
| The budget says how full memory is | It leaves out staged copies on purpose. So nothing cooled while a shard arrived, and a node refused any that was larger than its memory. Every test had small shards, and only the run above showed it |
| A node that returns still has its copies | A shard with two voters counts as whole, so the node dropped 4 GB as it joined, and had to be sent it all again. It now keeps a copy while the shard lacks a third |
| A long read can be split among the workers | Its first parts filled the cache, and its last waited for room until those had expired. Only a read's first part waits now |
| A test may damage two nodes' files while the third is away | The third had dropped its copies, as above, so those states were gone. That showed the limit below |

## What a review found

| guess | what happened | now |
| --- | --- | --- |
| A write that lengthens no value needs no room | It takes a cold value's place, as do a second read, an edit and a mended value. On a full disk each brought 4 MB into a budget of 1 MB | Reads warm nothing from 85% on, and edits and mended values go from file to file. Whole writes are refused from 93% on, and only while the files are full |
| A damaged value can be fetched at its present version | A copy that is ahead by one edit has a version that no other has. After a power cut it had to send that value before the others could catch up, so one bad byte closed the shard for good. A busy key never mended either | Each change that is put off keeps its version, so any version since the file's will do |
| Values of an earlier release can be mended between intact copies | After a power cut only the primary is intact, with the same result | A newer version in the table also shows that its mark is from after the upgrade |
| A backup's old values are few | They are bounded only by the disk | They wait in a file; see below |

## A backup's old states

A backup failed once the states that had been replaced since its cut took a quarter of a node's heap, and failed again at each retry while the load lasted. `ColdReadersTest` shows it with 54 MB beside a heap of 128.

A backup's file has no order within a shard, and a replaced entry's version keeps it from being listed. So an old state needs no index: it is appended to a page, and full pages go to one file, unsynced.
That also spares 128 bytes of heap for each. A page that the disk refuses stays in the heap, so a node with a full disk can do what it could before.

| not chosen | why |
| --- | --- |
| Keeping the cold files that have the old values | A warm value has none, and the cleaner would have to know of cuts |
| Having the reader fetch replaced states first, from every node | One reader is slower than many writers, so either they wait or it fails. At 4,000 nodes it would also poll them all |

## At 4,000 nodes

Nothing is sent while memory has room and the files are sound. A crowded node tells the primaries of its own copies, about four, ten times a second. A damaged value is asked of two or three nodes.
`keys` makes one call for each node, in turn, where it made eight. Each request has a bit for each shard, 4 KB in all.

## Left

- The first `keys` after a restart of 8 nodes took 87 ms. With a list in each member's warm-up it took 77 ms, beside a tenth of the objects on a starved host, so that gain is not shown. The nodes are asked in turn.
- A small node [died once](bugs/small-node-dies-in-an-audit.md) while every cold state was being called.
- A node's objects are still limited by its memory: by arithmetic, to about 3,500,000 with short keys in 384 MB.
- A value that no copy can read fails its own calls, and also stops its shard from being copied. It cannot be deleted.
- `weft status` says ready while a node's files are being mended. Only the metric and the log show that.
- A staged copy holds up compaction, so the log takes as much as the shard until it has arrived.
- A backup still starts again whenever a shard moves, which is likelier the longer it takes.
- Scans and repairs read in the order of hashes, and so at random. A spinning disk would be slow.
- Transactions' IDs and submissions' outcomes never go cold.
