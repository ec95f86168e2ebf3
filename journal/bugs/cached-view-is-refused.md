# A read was refused because a library cached a view

Find `planner/08`, by a model's test. It was named `cached-view-is-refused`.

**How it showed.** After `elementSet()` on Guava 33.4's `ConcurrentHashMultiset`, the save was refused for a live view.

**Cause.** A library's collection is saved with its transient fields. One of them cached a wrapper of a JDK map's key set.

**Fix.** A transient `@LazyInit` field that holds such a view, or a wrapper of one, is written as null (`CachedViews`). The mark says that any reader may fill it again. Other caches are saved as before, and an unmarked one is still refused.

**Test.** `HiddenState.aReadThatCachesAView`.

**Cost.** A look at each filled cache of such a collection, at each save. It was not timed.
