# A drawn hash code was taken for a cache

Find `objects/19`, by a model's test.

**How it showed.** A ticket's random hash code was another after a stranger's transaction had been undone.

**Cause.** `CacheStores` and `HashUse` took any field with "hash" in its name for one that can be worked out again.

**Fix.** Both ask `Draws` whether `hashCode` or its helpers use chance, a clock or a counter. If so, the store is an ordinary write.

**Test.** `UnlockedCallsTest.aHashCodeThatACallHasDrawnOutlastsAnUndoneTransaction`.

**Cost.** Code outside the object is refused the first `hashCode` of such a part, as any other change.

**A draw by another object** was suspected from the code, and a load did lose it. `Draws` now follows other objects' methods without parameters, and counts a supplier of numbers, and a static's supplier or interface.
`MisreadingTest.aHashCodeThatAnotherObjectHasDrawnIsKept` fails in five ways without that, and `oneThatIsWorkedOutIsNot` has five ordinary caches.

**Left.** A draw behind an interface in a field, or a method with parameters, by the code. To count every unknown call as a draw would refuse readers of ordinary values, and keep hashes that a load must clear.

**What the fix broke.** A model's test (find `again4/06`) had a cached `FUNCTION.newHasher().put(id).hash()` taken for a draw, and refused. A static's answer that is then fed with the asker's fields no longer counts.
`MisreadingTest.oneThatIsWorkedOutIsNot` has that case.
