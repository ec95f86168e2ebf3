# A read through another object's property is refused if it fills a cache (open)

**Find:** `again4/03`, by a model's test. 0.5.0 did not have it.

**How it shows.** Scala's `route.current.show()` throws `RefusedError` if `show` uses a getter that caches in a plain field. It runs if the property is first read into a `val`.

**Cause.** `ChangedProperties` [guards the copy](part-through-a-function.md) for any call whose result is dropped, and the barrier takes the cache's store for a change.

**No fix was tried.** [Lazy values](lazy-value-of-a-collected-copy.md) are passed over, but a plain cache has the shape of `if (id == null) id = next()`, whose store must not be lost.
The guard stays, since without it `other.items += x` is silently lost, which is worse than this error.

**Test.** `ScalaCallbacks.cachingGetterOfAProperty` is marked.
