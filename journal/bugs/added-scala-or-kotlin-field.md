# An added Scala or Kotlin field lacked its default, and an added lazy val dropped saved data

Find `connect4/06`. A model's test found it.

**How it showed.** After an upgrade, a field that was added to a trait or to a Kotlin constructor was null or zero, and one that `init` fills was empty.
In Scala 2, a lazy val that was added before others read zero, and one of those was worked out anew, which lost its saved contents.

**Cause.** For traits and `init`, that of [transient fields](transient-field-comes-back-empty.md). Kotlin keeps default arguments in a constructor of their own, which was not read.
Scala 2 marks lazy vals by their position in `bitmap$N`, which was loaded as a plain number.

**Fix.** `DefaultArguments` cuts out the default. `LazyValBits` moves the old bits past the added lazy vals. A lazy val that holds a value always counts as worked out,
and if the old bits do not fit the values, only that counts.

**Second fix.** Lazy vals that only changed places were not noticed. In [format 3](../record-and-compare.md) a layout names each one's bit, which also lets the bitmap change its width. An added Scala parameter that has a default is refused.
`UnnoticedEditsTest.lazyValsInAnotherOrder`, `aSecondLazyValMayComeAndGo` and `anAddedParameterOfScalasIsRefusedIfItHasADefault` test these.

**Limit.** A Kotlin default that uses another parameter or a variable is not run, so such a `var` is null or zero, as any field with a setter may be.

**Tests.** `MisreadingTest.aTraitsFieldGetsItsInitialisersValue`, `anAddedPropertyGetsItsDefaultArgument`, `lazyValsKeepTheirValuesWhenOneIsAddedOrRemoved`.

**Cost.** No format changes. An added field of a trait is now refused where a class's would be. After a removal, a lazy val that had come out as null or zero may be worked out again.
