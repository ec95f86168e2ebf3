# A trait's transient field was refused if its initialiser called a private method

Find `connect5/08`, a regression of [the fix for transient fields](transient-field-comes-back-empty.md). A model's test found it.

**How it showed.** Every save of a class with that trait was refused.

**Cause.** Scala calls a private method by `invokespecial`, which the nestmate that runs the initialiser may not use.

**Fix.** `Initialisers.copy` makes an ordinary call of it, for a class as for a trait.

**Cost.** None is known. An initialiser that calls `super` is still refused.

**Test.** `MisreadingTest.aTraitsInitialiserMayCallAPrivateMethod`. Shared classes and parts were tried with Scala 2.13.15 and 3.3.6.
