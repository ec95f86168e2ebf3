# A Kotlin `object` with a collection was not itself after a failover

Find `connect5/05`. A model's test found it.

**How it showed.** With `object Shipped : Status(setOf("a", "b"))`, `status == Shipped` became false, and an exhaustive `when` threw.

**Cause.** What holds anything with an identity is no sentinel, so it was copied.

**Fix.** It is written in full as before, and `KotlinObject` reads it as the instance where that holds the same. Its name alone would lose writes, since `setOf` and `mutableSetOf` give the same class.

**A failed attempt.** I first compared the fields by `equals`. A write that only changed the order of a `LinkedHashSet` was then lost. So order and fields are compared too.

**Open**, as `connect5/05`. One that inherits a `var`, or holds something that has no `equals`, such as a `lazy`, still loads as a copy. So does one whose contents have been changed or edited, since the instance lacks what was saved.

**Cost.** No format changes. Each read of such an object compares its contents.

**Tests.** `UnnoticedEditsTest.aKotlinObjectWithACollectionStaysItself` and `andKeepsWhatWasWrittenToThat`. `aKotlinObjectStaysItselfWhateverItHolds` shows what is open. Objects that hold each other, keys of maps and arrays were tried with Kotlin 2.1.0.
