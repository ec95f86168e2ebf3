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

# Cells without what their class has in common

**Problem.** A copy of one of Kestrel's objects took 392 bytes, for 200 of state. Its key and its value each name the class, and the value names the fields
and their types. The three copies of 2,100,000 objects were over 2 GB, a fifth of all memory in `peak`.

| option | verdict |
| --- | --- |
| numbers for classes, in place of names | changes what is stored and sent, and a state would no longer explain itself. Not built |
| leaving out zero bytes | [tried before](heap.md): 2% of the CPU, and it does nothing for the names |
| a `Delta` against a sample | follows values whose strings shift their bytes, but needs a search at every write. Not built |
| **the words that differ from the first entry of the class, at the same offsets** | chosen. No format changes, and an entry that would be no shorter stays plain |

**Measured.** 750,000 such entries in 96 tables, on four cores of a busy guest. Then 1,900,000 random ones were each read, changed in two places and written.

| | bytes each, new | after the changes | a read and a change, ns, in two runs |
| --- | --- | --- | --- |
| before | 392 | 392 | 880, 890 |
| Kestrel's, whose arrays start as zeros | 68 | 113 | 1,210, 1,170 |
| the same with random bytes in both arrays | 292 | 297 | 1,260, 1,020 |

So **most of the benchmark's gain is from state that still has its first value**, and shrinks as its rings fill. The names alone are a quarter. After a string of another
length nothing lines up, and only the names before it are spared. The cost is about 0.3 µs for each of a plan's 21 changes, or under 1% of its CPU. Part of it is that values
now outgrow their cells, so a cell that is outgrown is replaced by one with a quarter to spare.

**The budget gains nothing, on purpose.** A write that lengthens no state is never refused, yet it can now lengthen a cell. So the budget counts each cell as if it were plain.
