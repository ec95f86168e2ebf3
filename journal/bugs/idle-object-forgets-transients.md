# An idle object forgot transient fields that were in use (core4/13)

A model's test found it.

- **How it showed.** With no fault, a part's transient counter gave 1, 1, and its transient `Semaphore(1)` let two callers in. A shared class's own
  `transient boolean unused = true` was true again after it had been set to false.
- **Cause.** A body stayed in the heap only if one of its own transient fields was other than null, zero or false. Parts were not looked at, and a
  load does not give those values to a field that has an initialiser.
- **Fix.** A body also stays if its constructor, its load or its load hook has given one of its own transient fields a value. And woven code notes the
  class of each plain object whose transient field it assigns, or reads mutable data from; the body stays once it has a part of such a class (`UsedCaches`).
- **Test.** `Saving.keepsABodyWhosePartsTransientFieldIsInUse`, `keepsABodyThatGetsSuchAPartLater` and `keepsABodyWhoseTransientFieldWasSetToZero`, all seen
  failing. `dropsABodyThatUsesNoTransientFieldOfAPart` guards the other side. The find's script holds.
- **Cost.** Those objects take heap for as long as their node has them, also if the part's field is only a cache, or the own field has been cleared. Each use of a plain
  object's transient field looks up the frame. A body whose code has used one is walked once for each new class, and its objects are scanned at each save. None of this was measured.
- **Not seen.** A part's transient field that is used only by a thread that is in no call of the object. [Reflection](reflection-on-a-parts-transient.md) was added later.
- **Rejected.** Keeping every body whose code uses any transient field: logging and JSON libraries are full of them, so hardly any object would leave the heap.
