# Saving a large state by patches

## The problem

A release passed over the whole state, even after a read: 55 reads or 45 changes a second in a map of 100,000 entries, against 88,000 and 13,000 without that pass.
Release 0.2.0 had saved only what the write barrier reported, and [lost writes](bugs/small-change-costs-the-whole-state.md), since reflection, native code and other threads report nothing.
[The proof](plain.md) now rules those out for most classes. But reviews had found about 30 wrong verdicts in its list of the JDK's methods, so the design was not to rest on that list.

## Choices

[The internals](../docs/internals/patches.md) have the design. These options were weighed on paper, and only the chosen ones were built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| who says what has changed | The barrier, at run time, for each object | The proof, for each method. A wrong line in its list would lose a write, and it cannot tell which entry a `put` changes |
| | | Weaving the JDK's collections. It sees every store, but costs every map in the process, needs an agent and so loses the class cache, and still misses `arraycopy` |
| what a patch is taken against | A shadow that is kept | A copy made at the first report. After one missed report it would differ from what is stored, and a splice by position would then corrupt the state |
| how a patch names a place | By position | By key. A set can have one changed key twice, and a comparator can have state, so a key does not name one place |
| how states are stored | A graph with patches appended, folded into plain bytes before any reader sees it | Editing the bytes in place. One insertion renumbers every later back-reference |
| how the barrier finds the shadows | By the thread's frame | A table for the whole process. It would see other threads' changes too, but needs weak keys or a sweep at each drop, and no release would save those changes anyway |
| how shadows are held | Strongly, if the heap has room | Softly, as at first. Shenandoah clears soft references in each collection that a node asks for, so an object that is seldom used would be saved whole again and again. Reasoned |
| a map in order of use | Its count of changes says how many nodes at its end may have moved | A hook at each `get`. The JDK calls `get` itself, as in `equals` |
| sums of a home-made table's keys | Worked out again when anything below it changes | Leaving them out of patches. It would be quick, but an edit of the keys' class would then go from refused to silent |

## Measured

Three nodes and a client with 32 callers, all on three cores of a busy guest. One run each, of 5 s, in calls a second:

| | 10 entries | 100,000 entries |
| --- | --- | --- |
| a read through a method of the entry | 27,800 | 97,100 |
| a change of one entry | 12,200 | 15,100 |
| one element added to a queue, and one taken | 14,300 | 14,700 |

[The figures](../docs/performance.md#large-objects-hot-keys-and-solvers) have other shapes. The small object ran first, while the nodes were still compiling, so ratios above one mean nothing.

## What failed, and wrong guesses

- **The first version made 726 changes a second.** One test of `state() != null` on a release's path joined the patches into a new array of 11 MB. The hot paths now ask `hasState()`. A second such call halved the rate of transactions: 221 and 248 a second, against 494 without it and 478 with 10 entries. No test would notice a third.
- **Transactions got no patches at first,** since a saver counts as being inside a load. And any general undoing ended them for good, by leaving the object an empty record of private locks.
- **Transactions that were all undone never got shadows:** one a second, against 800 with 10 entries. Their whole save was of the state that was then thrown away. The general undoing now ends with one.
- **A collector that fills a list of the state lost its store** if its stream had waited. The report was to be renewed at the release, but the frame has ended by then. It is renewed when `wait` returns. `LargeObjectsTest` found this.
- **That the barrier was complete for plain code.** Reading it, holding it against the proof's list, and generated holds found four gaps: `Collection.toArray` with a generator that gives an array of the state,
  `ensureCapacity`, `addSuppressed` on an exception that is not in `java.lang`, and an endless walk behind `synchronizedList(…).reversed()`.
- **That a rolling audit would help,** a few objects at each save. It would find a missed change no sooner than the next whole save does, so the audit is made there.

## What is left

- **A class that is not plain still pays the whole pass.** To read one weight of a JGraphT graph of 13,000 places takes 235 and 245 ms, against 267 before. The graph makes its edges by reflection, and has collections of its own.
  By a profile, two thirds of that time go to claiming its parts again, and a third to writing them.
- **A home-made sorted list, heap or hash table with keys of the application's classes** costs a pass over that table for each change. Sums that can be updated, such as one over neighbouring pairs, would end that, and need a new record.
- **A hash table whose keys may call shared objects, or are collections,** has their hashes in its head, and is compared whole. So are `IdentityHashMap`, `ConcurrentLinkedDeque`, and subclasses of lists.
- **An object on loan** sends its whole state with each write. A dead holder's object is loaded again, and a load folds and reads everything.
- **The whole save that folds the patches in** holds the monitor for a pass, and the audit for another. Folding the stored bytes in the background would spare both, but needs the shadows renumbered.
