# A drawn hash code was taken for a cache

Find `objects/19`, by a model's test.

**How it showed.** A ticket's random hash code was another after a stranger's transaction had been undone.

**Cause.** `CacheStores` and `HashUse` took any field with "hash" in its name for one that can be worked out again.

**Fix.** Both ask `Draws` whether `hashCode` or its helpers use chance, a clock or a counter. If so, the store is an ordinary write.

**Test.** `UnlockedCallsTest.aHashCodeThatACallHasDrawnOutlastsAnUndoneTransaction`.

**Cost.** Code outside the object is refused the first `hashCode` of such a part, as any other change.

**Left.** A draw behind another object's method, by the code. A test with a supplier in a static lost nothing at an undoing, for no known reason. A load was not tried. To count every unknown call as a draw would refuse readers of ordinary values, and keep hashes that a load must clear.
