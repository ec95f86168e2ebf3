# Any added field emptied a private lazy val of Scala 2

**Find:** `recheck6/01`, by a model's test of the fix of `connect4/06`, which caused it. No release had it.

**How it showed.** A private lazy val that an inner class uses was worked out again after an unrelated field was added, and its saved value was lost.

**Cause.** Scala expands such a field's name, but not that of its `$lzycompute` method. So the lazy val was not found, and its bit was cleared when the others were numbered anew.

**Fix.** The method is matched by the end of the field's name.

**Test.** `MisreadingTest.soDoesAPrivateOneWhoseNameScalaHasExpanded`.
