# An older client wiped a field that had become a saved one

A model's test found it (`keeper/02`). It is what [the fix for nodes](old-node-drops-a-newly-saved-field.md) had left.

**How it showed.** A client in whose version the field was transient got a value, changed it and stored it. The field was then null.

**Cause.** Only nodes asked whether another version runs before they dropped such a field.

**Fix.** A client or a console never drops one. It stores nothing, so it has no data to delete.

**Test.** `TwoVersionsTest.anOlderClientHandsBackAFieldThatIsTransientInItsVersion`.
