# An undoing detached other threads' map entries and iterators

**Find:** `recheck/21`, by a model's test.

**How it showed.** A holder changed a collection in a final field, and a node was killed under it. Another thread was in a loop over that collection.
One that waited there had its `entry.setValue(99)` acknowledged and lost. Without the monitor, a loop over a `ConcurrentLinkedQueue` of a to d saw `abcabcd`,
and one over a `ConcurrentSkipListSet` saw `abc`. None got an error. A loop that caught its own refused release and went on saw `abcabcd` too.

**Cause.** `FieldRestorer` refills the collection in place, which gives it new nodes. Its elements were all paired or atoms, so nothing counted as replaced.

**Fix.** A refilled collection is reported, and each frame that may have a place in it fails. A frame has *walked* every field that it reaches, unless the
weaver sees the value go only to `add`, `put`, `poll` or the like. So a use that nobody thought of fails the thread. The names count only for a field that holds one
of the JDK's collections itself. The thread whose release was refused goes on, so the collections that it has walked are replaced instead.

Counting a refilled collection as replaced would have been one line. It would fail every waiter that has put its own job in a queue whenever one producer died.

**Wrong guess.** At first a local variable counted as a walk. `Rollbacks.aWaiterGoesOnWithTheRestoredState` keeps its list in one, and caught that.

**Not covered.** Code that is in no frame of the object, and loops over a part that it got through a static, is not told.

**Tests.** `UndoingTest.aWaiterKeepsItsMapEntryOrFails`, `aLoopOverAConcurrentQueueSeesEachElementOnceOrFails`, `soDoesAnyOtherWalk` and
`aLoopThatGoesOnAfterItsOwnRefusalRepeatsNothing`. All four failed without the fix.

**Cost.** A thread that has once walked a collection in its call now fails when that is undone, even if its loop is over ([`walker-fails`](walker-fails.md)). One that goes on after
its own refused release is refused if it then changes a walked collection through a local variable. Reading a field tests one more mask; that was not timed.
