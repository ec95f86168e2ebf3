# A field updater's write was never saved

A model's test found it: `frames/01`.

**How it showed.** `TOTAL.updateAndGet(this, sum -> sum + tariff.price())` returned, and the owner's crash later lost the write.

**Cause.** The field was marked before the JDK's method ran. The function's call saved the frame, which cleared the mark, and the JDK stored after that.

**Fix.** `CallSites` marks the field again after an accessor's method that takes a function. An adapted method handle with a setter in it may run code on both sides of its store, or throw after it, so a second mark would not do.
It marks all fields as reached, which outlasts a save.

**Test.** `Indirect.aStoreAfterAHopIsSaved`.

**Cost.** One more hook for such an update. A call that uses such a handle compares its whole state at each save.
