# Revising a large state

**Problem.** A release encodes the whole state, even for a change of one number. The time goes into hashing each object,
to find what is shared, and into reading strings that have not changed.

**Options.**

- *Encode only the marked fields.* A large state is mostly one field, such as a map.
- *A write barrier.* It costs all code, and cannot see into the JDK's collections.
- *Compare with a log of what the last save wrote.* Chosen. It still looks at every mutable object, so it trusts no marks, and it
  gives the very bytes of a fresh encoding. The format does not change, and `RevisionTest` can compare the two.

**Measured.** A `HashMap` from strings to objects with a string and an `int`, one of which changes before each save. CPU
time of one save, the medians of seven rounds in two runs, on a loaded AMD EPYC guest:

| Entries | State | Afresh | Revised |
| --- | --- | --- | --- |
| 1,000 | 24 KB | 64, 69 µs | 36, 39 µs |
| 10,000 | 258 KB | 803, 835 µs | 366, 393 µs |
| 100,000 | 2.8 MB | 12.7, 19.9 ms | 6.4, 8.1 ms |

That halves the cost, which still grows with the state. Many small objects remain the way to be fast.

**Limits.** A log costs memory, so only the last 8 bodies of over 16 KB have one, held softly. A revision gives up where
an edit would renumber a shared object or a type, and a body whose revisions fail gets a log less and less often.

# Saving only what has changed

**Problem.** With revisions, one change in a 10 MB map still took 71 ms. The same change in a 10 MB array took 8.2 ms, which was
the floor of the path: four copies of the state and two comparisons, most of them under the loop lock.

**Options.**

| Option | Outcome |
| --- | --- |
| A quicker scan | 312,500 entries are a million cache misses, however tight the loop. |
| A subclass of `HashMap` that notes its keys | Sees every access, but `getClass()` would differ, and it does nothing for the values. |
| A card table by identity hash | Other objects' stores would dirty a third of the blocks on a busy node. |
| The write barrier, which escaped state had brought meanwhile | Chosen. The options above it in this file had turned it down for a cost that is now paid anyway. |

A `StateIndex` maps each object to a block of about 2 KB. A hash table's call sites also report the key, since listing the table to
find a new entry would alone take several milliseconds. The state stays one array, which an edit of equal length overwrites. A rope would
spare an insertion its one copy, but every reader of a state would have had to change.

**What it does not trust.** A missed report would be a lost write, so each doubt falls back to a revision: something mutable given
to native code or reflection, an entry's `setValue`, a view of a `TreeSet`, a collector with a supplier. Objects of the JDK that are not on a short
list are written at every save. Going through the barrier's exemptions found three that would have lost writes: a constructor's stores
after it has given `this` away, `Base64`'s output array, and `groupingBy` into a map of the state.

**Measured.** `bin/bench-operations changes` on a loaded machine: 1.1 ms for that change, and 1.6 ms to add one entry and remove
another, against 0.7 ms in a map of 1 KB.

With the threshold set to one byte, the differential, seeded and overlap tests made some 29,000 edits, and each had the bytes of a
whole save.

**A wrong guess** was that only bodies which never reach outside themselves need this. One read of a mutable static has all parts
claimed at each save, and the same change then took 344 ms. So an edit now claims what it adds and frees what it drops, and the change takes 1.2 ms.

# Saving a huge state

**Problem.** With two copies of `DifferentialTest` on four cores, saving a 65 MB object stalled its node for 2 to 3 s, and
sometimes had it evicted. The collector did not pause then.

**Cause.** Sampling the holder of the loop lock showed one save making ten copies' worth of new arrays: the stored form, the
change (grown twice), the table's value, the log's frame, and two for each backup. A copy into used memory takes 10 ms. But
this guest gives free pages back to its host, and touching them again took 4 ms a megabyte.

**Options.**

- *No huge pages.* Small ones come first from memory that the host still backs, which hides the cost only until that runs out.
- *Renew the lease from another thread.* The node would stay a member, but answer no call or interrupt for seconds.
- *Pass whatever is over 4 MB by reference* to the links and the log. Chosen. No format changes.

**Measured.** The longest hold for that save, on each of two clusters side by side: 2,365 and 2,772 ms before, and at most
976 ms after.

**Limits.** Three copies remain on the primary and two on a backup. The JVM also reaches no safepoint while it clears a new
array, so any thread that allocates 128 MB of fresh memory can stop its process for a while: 832 ms at most in those runs.

# A quicker pass

**Problem.** Saving only what was reported [lost writes](bugs/small-change-costs-the-whole-state.md), so a save again looks at every object. The goal for a map of 10 MB is 15 ms.
It has 312,500 entries, and by a profile on four cores of a busy guest one save took:

| | ms |
| --- | --- |
| the map listing its nodes | 12 |
| asking each key whether its hash needs saving | 6 |
| fetching and comparing the values | 21 |
| first touches of 22 MB of new arrays, on average | 8 |
| copying and comparing the bytes | 2 |

The first touches explain why runs differ so much. While a heap still grows, they take about 100 ms of each save, and afterwards none.

**Done.** `MapListing` fetches nodes and keys ahead, and notes whether all keys are plain. `Leaves` compares one field in up to 256 objects at a time.
The two were timed only together. These are medians of a second's calls, once the heap had grown, old and new in turn:

| | before, ms | after |
| --- | --- | --- |
| a change to one value | 69, 62, 81 | 51, 66, 63 |
| one key added and one removed | 81, 84, 95 | 53, 70, 49 |

**The goal is missed, and a wrong guess** was that overlapped misses are nearly free. Even the tightest loop took 15 to 25 ns for each object in this guest, and an entry
has three: node, key and value. So no pass in the map's order can reach 15 ms here.

**What might.** A shadow of the nodes and values in the order of their addresses would read memory in sequence. It would have to follow insertions without being sorted again,
and the log and the state would have to be patched in place of copied. None of that was built. A patch alone would spare one of the two copies of the state, but the store then
has its value in pieces, and the next write that comes without a patch, such as a transaction's, would send all of it.
