# An undoing kept what the failed holder had left in transient fields

**Finds:** `leads/04` and `state/06`, by a model's tests.

**How it showed.** A holder added a booking to a transient index and was killed; the retry found it there, answered "booked" and booked
nothing. Others left a total of zero, a price in a part, or text in a `StringWriter`, and the next holder answered from those.

**Cause.** The object was loaded afresh only if a saved field differed and a transient field of the body held something other than null or
zero that was no `AutoCloseable`. A holder that had only assigned a transient field had no mark, so no undoing ran at all.

**Fix.** `Caches` decides by the class, for the body and its parts. A hold counts as having changed a cache if it has a mark or one of its frames
was exposed, which every use of a body's transient field does.

Marking all fields at each store into a transient field was considered, and dropped: `hits++` would then encode the state at every release.
Loading afresh for every dead call without the monitor was dropped too. Nothing of such a call is undone unless the state differs, and
each reader of a transient map that died would have failed all threads in the object, and through them those in other objects.

**Tests.** `UndoingTest.aHoldThatChangedOnlyTransientFieldsIsUndone` and `transientFieldsStartAgainWhateverTheHolderLeftInThem`.

**Cost.** In an object with a cache, a failed holder that has only read now also fails the threads that wait or queue there. So does one in an
object whose only transient fields are at their defaults, or are connections, or executors in fields that are not final. A dead holder that was exposed costs an undoing even with no marks.
