# A removed field's value is dropped beside a superclass's transient one (open)

What [an earlier fix](superclass-static-drops-a-removed-field.md) left. A model's test has now shown it.

**How it shows.** `Truck` loses its `String log`, and its superclass has always had a `private transient String log`. After a save under the new version, the old one finds null.

**Cause.** The saved layout does not say which class declared a field. So these bytes and classes are just those of a superclass that has made its own field transient, which is the way to delete data.

**Why it is open.** To carry the value would keep data that the manual promises to delete, in the far more common edit. Only a mark in the layout tells the two apart. That is a new format, and it would not help what is stored already. It was not built.

**Test.** `MisreadingTest.alsoIfThatHasItsType`.
