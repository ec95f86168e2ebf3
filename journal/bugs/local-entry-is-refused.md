# A local map's entry was refused after another thread's undoing

Find `core5/01`, by a model's test of [the fix for `undone-round-trip`](undone-round-trip.md). 0.5.0 did not have it. It is narrowed, and open as `local-entry-is-refused`.

**How it showed.** A call copied a `HashMap` field into a local map, and slept. A transaction used the field and threw. The call's `setValue` in a loop over its local map was refused.

**Cause.** An entry does not name its map, and one that the hold has removed has no claim. So such a call could change only the state's entries, and a local map's are not among those.

**Fix.** The hook before `next` remembers such a call's latest iterator of a map. If that stands at the entry, and its map's count of changes is the one that it expects, the entry is in that map, and passes (`MapIterators`).
The saver's own calls are refused as before, since they may have a whole map that has left the state.

**Not chosen.** To stop marking other threads' calls brings back the lost `setValue` of `RoundTripsTest`. To judge an entry by its key does not help, since a copy has the same keys.

**Test.** `BystandersOfAnUndoingTest.aLoopChangesTheEntriesOfALocalMap`, which failed before. `alsoByWayOfAList` is marked.

**Cost.** Each `next()` reads one more flag. After a process's first undoing, that of a map's iterator also looks up its call, and in a marked call it makes a weak reference. None of this was timed.

**Left.** An entry that came by a list is still refused. By the code, so is one from `forEach`, a stream, another kind of map or a `next` before the undoing, and one whose loop has run another map's loop since.
