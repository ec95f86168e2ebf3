# A saved EnumMultiset threw for an added constant

Find `planner/09`, by a model's test. It was named `table-lacks-an-added-constant`.

**How it showed.** After its enum had gained `FROZEN`, `add(FROZEN)` threw `ClassCastException`.

**Cause.** Guava's class keeps an array of all the constants, which was saved with it. It found each key that it had, so nothing mended it.

**Fix.** A load lengthens its two arrays, and saves the result (`EnumCounts`). This knows the one class. Nothing shows that another's array is indexed by an ordinal.

**Test.** `MisleadingEditsTest.aLibrarysTableOfAnEnumTakesAnAddedConstant`.

**Cost.** The saved multiset then names the new constant, as a new one does, so the old code refuses it.
