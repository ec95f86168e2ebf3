# Tables outside the heap

**Problem.** 400 MB of state took over 20 GB on 8 nodes. A copy of a 200-byte object took 540 bytes, in buckets of 64 KB that
were half full after each split. They lay on the heap, which may double between collections, so each byte counted several times.

**Options.**

| option | verdict |
| --- | --- |
| the same buckets, outside the heap | keeps their empty halves |
| cells of fixed sizes, with free lists | values grow together, as rings fill, and would leave whole sizes empty for good |
| **cells of fixed sizes, and the last moves into each hole** | no gaps, and no compactor. Chosen |
| one flat index in hash order | a table that arrives in hash order would pile up at its start, and growing it is one long pause. Buckets stay, as arrays of numbers |
| backups that only log | a failover would have to read the log first. An earlier trial of the bound gained between nothing and 45 µs a plan |

**Measured.** 750,000 values of 215 bytes, with keys of 34, take 297 bytes each. In `peak` on 8 nodes all processes fell from
21.5 to 13.8 GB resident, one run each, with other changes between the two. The stored copies are about 2 GB of that.

The store's and replication's CPU hardly moved: 131 µs a plan before and 124 after, by a profile of three nodes on a busy machine.
A third of it is waiting for memory, and a fifth the commits' system calls. The old buckets missed the cache about as often.

| step | gain |
| --- | --- |
| the primary finds its entry once for a write, and not to describe and again to apply | within the above |
| reused readers in place of a `Slice` for each range, which the compiler was expected to remove and did not | 9.8 KB of garbage a plan became 3.7: the values that are read, undo patches, and the links' buffers |
| large pages for the cells | none: a change took 920 to 1,040 ns with or without, in three runs each |

Moving the last cell into a hole is about a quarter of a change whose length leaves its cell. Filling holes in batches would
overlap those misses, for at most 5 µs a plan, and was not built.

**Large values** were one array each, so an insertion copied all of it on every copy. They are now pieces of about 16 KB that
never change, and a patch shares those that it leaves whole. That also ended the lending and cloning of arrays for scans. A value of
over 4 MB goes to the table, the log and the links as the caller's own array.

One write of 124 MB held the loop for 25 to 50 ms once warm, and up to 110 ms in the first few, all of it in comparing the value
with the last. A caller that knows its edits passes a patch, and compares nothing.

**A hold that nobody had seen.** Compaction posted its next step to the loop, to let other work in between. But the loop runs
4,096 posted tasks in one hold of its lock, so after a huge write it copied the whole value at once. A step is now a timer.
