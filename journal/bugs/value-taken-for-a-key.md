# A table's value was taken for its key

A model's test found it (`sums/01`), in the fix of [`unchecked-edit-of-keys`](unchecked-edit-of-keys.md). No release has it.

**How it showed.** A record gained a component. Its object was refused, since the record now "hashes otherwise". But the program never hashed it: it was a value of a home-made table, or lay in a plain array of a class that calls `Objects.hash`.

**Cause.** Once a class hashed any `Object`, a save summed the hashes of all that its arrays held.

**Fix.** `KeyFields` follows values through the class's code. Hashes are summed only in an array that a hash indexes, and only for the fields whose objects the code compares. `Operands` moved from the weaver to the values' module for this.

**A wrong guess.** I first wanted to count as keys only what is compared. A table whose callers do the comparing then had no keys at all. So a class that compares nothing has all its objects summed.

**Tests.** `MisreadingTest.onlyTheKeysOfAHomeMadeTableMustHashAsBefore` and `theElementsOfAnArrayThatNoHashIndexesMayGainAField`.

**Cost.** A table with `containsValue` compares its values too, so an edit of their hash is still refused.
