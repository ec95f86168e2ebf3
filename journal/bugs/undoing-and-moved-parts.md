# An undoing missed parts that had moved, and swapped immutable objects for copies

**Finds:** `core/06`, `core/07` and `core/08`, by a model's tests.

**How it showed.** A waiter put its job in one list, and another thread moved it to a second. When a third thread's hold was undone, the waiter
went on with a job that was no longer in the state, so its acknowledged write was lost (06). When the waiter itself died holding the monitor,
its write to the job stayed (07). A waiter that compared an immutable ticket with `==` waited for ever, or passed a barrier that never opened (08).

**Cause.** A mark names the field through which a frame came by a part, and is stale once a move is saved. And `FieldRestorer` copied all that a changed
field held, and reported only mutable objects as replaced.

**Fix.**
- `FieldRestorer` keeps each object that is unchanged, by the table of the last save. So most waiters are not affected at all.
- If a saved object is replaced all the same, every frame fails that has marked any field and has outlasted a save. If the table is
  unknown, as after a lost record, and an immutable object may be replaced, every frame fails that has read a field.
- A holder that has kept a part from before a save marks all fields. If a call has changed the object during the hold, the undoing also takes back
  whatever differs and is no call's.
- On the way: a field that had got a new object with equal contents (`generation = new Generation()`) passed for unchanged. The table shows that too.

Failing every frame whenever an immutable object was replaced would have been shorter. It would have failed all takers of a queue of records whenever one producer died.
Refilling every saved object in place was dropped, since one that has left the state may have a new owner.

**Tests.** `UndoingTest.aWaiterKeepsItsMovedPartOrFails`, `aDeadHoldersWriteToAMovedPartIsUndone` and `immutableObjectsKeepTheirIdentity`.

**Cost.** An undoing writes each object of a changed field once more, at most 16 times the state in all. A call without the monitor compares more fields
beside a holder that has waited. Neither was timed.

**A wrong test, twice.** The test of 07 passed without the fix at first, since the idle object left the heap and was loaded. It passed again with a transient field to keep it
there, probably since that exposes the object and the barrier then marks the right field. It has a thread queue for the monitor, as the find does.

**Two bugs of this fix.** `SeededTest` met both, on a busy machine.
- In 5 of 2,000 cases a thread failed that had never read the state. A frame now notes whether it has read a field (`Frame.hasUsedState`).
- In 1 of 2,000, a holder swapped two unchanged parts and was undone. Both were kept, so nothing counted as replaced, and two calls that had read the first
  field wrote to what was by then the third. A part that leaves a field now counts (`FieldDiffTest.anObjectThatGoesBackToAnotherFieldIsReported`).
