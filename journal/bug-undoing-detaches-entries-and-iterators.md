# An undoing detaches other threads' map entries and iterators

**Find:** `recheck/21`, by a model's test. **It is open, and no fix has been tried yet.**

**How it showed.** A holder changed a collection in a final field, and a node was killed under it. Another thread was in a loop over that collection.
One that waited there had its `entry.setValue(99)` acknowledged and lost. Without the monitor, a loop over a `ConcurrentLinkedQueue` of a to d saw `abcabcd`,
and one over a `ConcurrentSkipListSet` saw `abc`. None got an error.

**Cause, by reading.** `FieldRestorer` refills the collection in place, which gives it new nodes. Its elements are all paired or atoms, so `Replaced.fields` is 0
and `Restorer.mayHold` fails nobody. The JDK's own nodes are not counted as replaced parts.

**Proposed fix.** The find spells none out. Its cause suggests counting a refilled collection's nodes as replaced parts, so that a frame which may hold one fails.

**Tests.** `UndoingTest.aWaiterKeepsItsMapEntryOrFails` and `aLoopOverAConcurrentQueueSeesEachElementOnceOrFails` are expected to fail. The first kills a node, and the second undoes the hold
by a refusal. The sorted set has no test.

**A wrong test.** The map's test used a refusal at first. There `setValue` threw `RefusedError`, so the write was not lost in silence. Why a kill differs was not looked into.
