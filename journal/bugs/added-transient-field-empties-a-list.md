# After a change of Guava's jar, every saved `ImmutableList` loaded empty

Find `planner/01`, by a model's test.

**How it showed.** The `-android` jar loaded `[]` for three stops, and the next write made that final. The other way round, a list gained a null.

**Cause.** The new class has a `transient int size`, which is saved since the class writes itself. Any added transient field could start as zero. That exception was made for the entries that 0.1.0 saved without their transient fields.

**Fix.** The exception is kept for those old layouts only, and other transient fields follow the rules of plain ones. That alone would still pass a size that `add` keeps, an index with an initialiser, and the way back.
So `LibraryFields` refuses a collection that writes itself if it gains a transient field that is no cache, or loses a field that is not null.
Refusing every change of a library's class was considered. Nothing tells a library's jar from a module of the application, and a fat jar has both.

**Test.** `MisreadingTest.aLibrarysCollectionThatGainsOrLosesDataIsRefused` and the two after it.

**Cost.** Some harmless upgrades are refused: one that adds a count of changes, or removes a cache that was filled. An application's own collection with `writeObject` cannot remove a field, nor gain one in a roll.
A library's helper class without such a method still follows the usual rules.
