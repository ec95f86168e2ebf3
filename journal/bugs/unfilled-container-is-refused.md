# A transient field was refused though its constructor had left nothing in it

**Finds:** `recheck6/02` and `recheck6/03`, by a model's test of the fix of `connect4/07`, which caused them. No release had them.

**How it showed.** An index that a load hook rebuilds, a builder that a setter fills only on a branch, and a Scala trait's flag were refused. An added map that such a setter could fill kept saved objects from loading.

**Cause.** The new rules counted every method that a constructor can reach, also one that runs later too.

**Fix.** They count a constructor's own code, and the methods that only constructors lead to. So a container that a constructor fills by a method which others can call, and by none of the older rule's names, comes back empty again (`connect4/07`).

**Tests.** `RefusalTest.aConstructorMayCallAMethodThatFillsSomethingLater` and `MisreadingTest.aTraitsFieldGetsItsInitialisersValue`, both seen failing.

**Closed.** The guesses from names are gone. A constructor is [watched as it runs](../transients.md).
