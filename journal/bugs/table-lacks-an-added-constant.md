# A saved EnumMultiset threw for an added constant

Find `planner/09`, by a model's test. It was named `table-lacks-an-added-constant`.

**How it showed.** After its enum had gained `FROZEN`, `add(FROZEN)` threw `ClassCastException`.

**Cause.** Guava's class keeps an array of all the constants, which was saved with it. It found each key that it had, so nothing mended it.

**Fix.** A load lengthens its two arrays (`EnumCounts`). This knows the one class. Nothing shows that another's array is indexed by an ordinal.

**Test.** `MisleadingEditsTest.aLibrarysTableOfAnEnumTakesAnAddedConstant`.

**What failed.** The first fix saved the longer arrays. They name the new constant, so the old code refused the object, and `check-app` refused the roll. I had taken the mark off without running the find's script. Now a save leaves an added constant out until it has a count.

**Cost.** A multiset that the new code makes names all its constants, so the old code refuses that one, as in 0.5.0.
