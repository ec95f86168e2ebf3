# An undone write could return after an accepted loss

It had no script. A model found it by reading the code, and a unit test showed it.

**How it showed.** An object's void version was undone in the heap, and read as undone. The stored value still had it.

**Cause.** Undoing wrote nothing, since the lost record's shard would always give the same answer. After an accepted loss that shard calls all its old records saved, so the
version would count again at the next load. The sweep leaves an object alone while it is in the heap.

**Fix.** `Repairs` writes the value without the void versions, and whoever sees the object depends on that record.

**Test.** `LostWritesTest.anUndoingThatSomebodyHasSeenIsInTheLog`.

A void version that nobody has looked at can still count after such a loss. Its thread failed, so its outcome was unknown, and [nothing is left](old-dependency-on-another-shard.md) to tell it from an acknowledged write.

**Cost.** One more save for each object that is repaired after a failover.

**Since then.** [Records travel with the thread](../keep.md), so no release that a surviving node has seen is lost or undone. This fix and its test are gone.
