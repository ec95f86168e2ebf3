# Kotlin's and Scala's lambdas, and some edits of Java's, went by number

Finds `connect3/02` and `connect3/06`, by a model's test. A review had suspected Kotlin's `object :` expressions.

**How it showed.** After a branch was added to a `when`, a saved rule "half" became "free". A client's edited lambda ran as the node's older one; in Java too, if the edit was in a `catch` or in an anonymous class inside it.

**Cause.** Only bodies named `lambda$…` had a fingerprint, and only classes named as javac does had marks. Neither hash covered handlers, or the numbered classes that the code makes.

**Fix.** Any numbered method or class has a hash of its `WholeCode`, which follows numbered names into their code. The older hashes stay, for what is stored, and as a second try for saved state: there an edit of a class inside a lambda still opens.

**Test.** `MisreadingTest.otherLanguagesLambdasGoByTheirCode`, `soDoTheirAnonymousClasses` and `anEditOfAHandlerOrOfAClassInsideALambdaCounts`. They have javac write the other compilers' names.

**Cost.** About 20 bytes in such a layout. Constants' hashes are still taken of the old layouts.

**Limit.** What 0.3.0 saved of Kotlin's or Scala's has no hash, and goes by its number until it is saved again. Its bytes are the same with and without the edit, so no fix is possible from them.
That was `older-numbers`. The migration to [format 3](../record-and-compare.md) saves each object again before any edit, as two tests in `UnnoticedEditsTest` do. For `Enumeration`s, see [their entry](scala-enums-by-number.md).
