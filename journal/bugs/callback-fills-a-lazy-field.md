# A callback's write to an empty `@LazyInit` field was lost

**Find:** suspected from the code, and reproduced by a model's test.

**How it showed.** A callback assigned such a field of its argument, or added to the list that a getter had just made for it. The call returned, and the field was still null.

**Cause.** The comparison took every filling of such a field for a cache.

**Fix.** For a field that is not transient, it is a change if the barrier has seen a store into the object, or if the new value can itself be changed. The barrier passes over a getter's store, now also if that unboxes its result.

**Left.** Only the value's own class is looked at. A cached value with only final fields counts as one that cannot change, as Guava's collections must.

**Tests.** `UnseenStores.anEmptyCacheIsAssigned` and `aNewCacheIsChanged`.

**Cost.** A getter that caches an `ArrayList` now makes a change, which can meet another thread's.
