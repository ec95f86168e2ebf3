# A removed field's value is dropped beside a superclass's transient one

What [an earlier fix](superclass-static-drops-a-removed-field.md) left. A model's test has now shown it.

**How it shows.** `Truck` loses its `String log`, and its superclass has always had a `private transient String log`. After a save under the new version, the old one finds null.

**Cause.** The saved layout does not say which class declared a field. So these bytes and classes are just those of a superclass that has made its own field transient, which is the way to delete data.

**Fix.** A field that hides an unsaved one of its type is stored with its class's name, as one that hides a saved field already was (`Namesakes`). We had thought that only a new format could tell the two edits apart.
A state gets that name at its next save, so the removal is safe once this release has saved it.

**Test.** `MisreadingTest.alsoIfThatHasItsType`.
