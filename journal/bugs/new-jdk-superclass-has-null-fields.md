# After a minor upgrade of Guava, every key of a `TreeRangeMap` was null

Find `planner/02`, by a model's test.

**How it showed.** The map read `{null=500, null=900}`.

**Cause.** Its entry class came to extend `SimpleImmutableEntry`. The analysis of constructors stops at the JDK, so none seemed to set the added field `key`.

**Fix.** `LibraryFields.requireAddable` refuses an added field that a class of the JDK declares.

**Test.** `MisreadingTest.aFieldOfANewJdkSuperclassIsRefused`.

**Cost.** None.
