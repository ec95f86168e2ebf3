# A Kotlin `object` with a collection was not itself after a failover

Find `connect5/05`. A model's test found it.

**How it showed.** With `object Shipped : Status(setOf("a", "b"))`, `status == Shipped` became false, and an exhaustive `when` threw.

**Cause.** What holds anything with an identity is no sentinel, so it was copied.

**Fix.** It is written in full as before, and `KotlinObject` reads it as the instance where that holds the same. Its name alone would lose writes, since `setOf` and `mutableSetOf` give the same class.

**A failed attempt.** I first compared the fields by `equals`. A write that only changed the order of a `LinkedHashSet` was then lost. So order and fields are compared too.

**Second fix.** One that inherited a `var`, or held a `lazy` or a changed collection, still loaded as a copy. One that can change is now [refused at its save](../record-and-compare.md), and `SameData` does the comparing. One whose contents have been edited loads as a copy.

**Cost.** No format changes. Each read of such an object compares its contents.

**Tests.** `UnnoticedEditsTest.aKotlinObjectThatCannotChangeStaysItselfUnlessItsContentsAreEdited` and the two after it. Objects that hold each other, keys of maps and arrays were tried with Kotlin 2.1.0.
