# An order that depended on a transient field was not refused

Find `field/03`. A model's test found it.

**How it showed.** A heap ordered by a transient field, or a set whose comparator read its shared object's cache, was saved. It then loaded in another order, or not at all.

**Cause.** The trial copy was made only of sets and maps, and only for the transient fields of parts.

**Fix.** `TransientOrderCheck` reads the bytes twice, with and without the originals' transient fields, and compares the orders. It covers heaps, calls, and whatever reaches a shared object that has transient fields. It runs no code on the originals, since a comparator may take the monitor that is being released. Initialisers run only if a transient field has been seen to matter. What 0.2.0 saved loads, in the order that its saved fields give.

My first version lent the copy the originals' transient maps as they were. One that is keyed by identity then found no copy, and a comparator that fills a cache filled the real one. The JDK's hash collections are therefore made anew for the copy. A library's is still lent.

**Test.** `LoadingTest.anOrderThatDependsOnATransientFieldIsRefused`, `Loads.aComparatorReadsItsObjectsCache`, `aComparatorMayUseWhatAnInitialiserGivesBack`.

**Cost.** A state or call with such a collection near a transient field is read back once or twice at each write.
