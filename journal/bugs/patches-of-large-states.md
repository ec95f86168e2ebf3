# Holes in the patches of large states (fixed)

They were found by reading [the design](../../docs/internals/patches.md), and by 52 ordinary changes on a cluster. Each of those ran as a plain call, as an `@Atomic` method,
twice in a transaction, and in a transaction that was undone. The live body was held against a scan. `LargeObjectsTest` has a test of each hole.

| hole | cause | cure |
| --- | --- | --- |
| `e.count++; e.addSuppressed(x)` saved 1 of 5 | The store had the exception looked at whole. The call's report was then passed over, and only that touched the list inside | An exception's inner objects are touched with it |
| After an undone `remove(key)`, a change inside the key and `put(key, …)`, `get` gave null | The key came back to its old place in the order, under its new hash. The state's bytes do not show that | Such a hold is left to the general undoing |
| An undoing of `pollFirst` on a `TreeSet` of shared objects made 295 calls of their `compareTo`, whose writes stayed | `TakingBack` put the keys in by `add` | Its calls are cut off, and the general undoing follows |

**What failed.** The first cure of the second hole looked each key up after the short undoing, and fell back on the general one. That changed nothing, since the body already equalled its stored state.
So the short undoing must never make a difference invisible: it has to give up before it begins.

## Four more were suspected from the code alone

| trigger | verdict | cure |
| --- | --- | --- |
| A comparator never answers 0, and `replaceAll` is called on a range of its `TreeMap` | **A lost write:** 31 of 500 changes were stored | A range is marked by its nodes |
| A transaction takes a key out and is undone. A later hold makes that key equal to another | Proved: the hold was not refused | A key stops counting as one only when its patch is adopted |
| A hold changes a list inside a hash key, changes the table elsewhere, and is undone. The table is filled anew before the list is put back | Two tries with a `LinkedHashMap` did not show it, and why not is unknown. So its test passes without the cure too | `TakingBack` gives up rather than hash such a key |
| A reader without the monitor fills a `hash` field that is not known as its class's cache | Dismissed: the proof refuses that store, so the class has no patches | |

## Tried without a find

Six callers with plain calls, transactions and undone ones on states of 7 MB and 50 KB, through a drain, its cancelling and a kill: all 3,658 changes were there, in one run. `weft get` read a patched state.
Backups, restores, `export`, compaction, edited classes and states of 0.6.0 were not run.
