# Three holes in the patches of large states (fixed), and what is still suspected

They were found by reading [the design](../../docs/internals/patches.md), and by 52 ordinary changes on a cluster. Each of those ran as a plain call, as an `@Atomic` method,
twice in a transaction, and in a transaction that was undone. The live body was held against a scan. `LargeObjectsTest` has a test of each hole.

| hole | cause | cure |
| --- | --- | --- |
| `e.count++; e.addSuppressed(x)` saved 1 of 5 | The store had the exception looked at whole. The call's report was then passed over, and only that touched the list inside | An exception's inner objects are touched with it |
| After an undone `remove(key)`, a change inside the key and `put(key, …)`, `get` gave null | The key came back to its old place in the order, under its new hash. The state's bytes do not show that | Such a hold is left to the general undoing |
| An undoing of `pollFirst` on a `TreeSet` of shared objects made 295 calls of their `compareTo`, whose writes stayed | `TakingBack` put the keys in by `add` | Its calls are cut off, and the general undoing follows |

**What failed.** The first cure of the second hole looked each key up after the short undoing, and fell back on the general one. That changed nothing, since the body already equalled its stored state.
So the short undoing must never make a difference invisible: it has to give up before it begins.

## Suspected, from the code alone

| trigger | where | cure |
| --- | --- | --- |
| A hold changes a list inside a hash key while the key stays in its table, changes the table elsewhere, and is undone. If the table is then filled anew before the list is put back, the key has the wrong hash | `TakingBack.collection`, at `refillInPlace`; only the keys of touched chunks are asked beforehand | Put lists back before hash tables |
| A transaction takes a key out and is undone. The key no longer counts as one, so a later hold that makes it equal to another is not refused | `MovingKeys.removed` runs when a patch is prepared, not when it is adopted | Clear `isKey` at the adoption |
| A reader without the monitor fills a `hash` field that is not known as its class's hash cache. The audit then reports a missed change, and the class is saved whole | `PatchReports.caching` | Lose the shadows there |
| A comparator never answers 0, and `replaceAll` is called on a range of its `TreeMap`. The keys' nodes are not found, and the size does not change | `Keys.all`, for `UNKNOWN` on a range | Mark a range by its nodes |

## Tried without a find

Six callers with plain calls, transactions and undone ones on states of 7 MB and 50 KB, through a drain, its cancelling and a kill: all 3,658 changes were there, in one run. `weft get` read a patched state.
Backups, restores, `export`, compaction, edited classes and states of 0.6.0 were not run.
