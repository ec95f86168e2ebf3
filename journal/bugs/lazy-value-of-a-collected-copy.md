# Reading a lazy value of a collected copy was refused

**Find:** `client4/05`, by a model's test. 0.5.0 did not have it.

**How it showed.** After `dock.each(seen += _)`, reading a `lazy val` of an element threw `RefusedError`.

**Cause.** The [guard of collected copies](kept-argument.md) took the store of the lazy value for a change.

**Fix.** It passes over the stores of Scala 2's `$lzycompute` methods and of Kotlin's `Lazy`, unless the value can change. A change to such a value would be lost.

**Left.** A Java getter that fills a field is still a change, unless the field has `@LazyInit`. Its shape is that of `if (id == null) id = next()`.

**Tests.** `ScalaCallbacks.lazyValOfACollectedPart` and `KotlinCallbacks.lazyValueOfACollectedPart`. `lazyValOfAProperty` is the same for `again4/03`. `changeToALazyVal` keeps the refusal.

**Cost.** Such a store walks the top of the stack.
