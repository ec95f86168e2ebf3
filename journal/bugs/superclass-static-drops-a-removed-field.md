# A removed field's value was dropped, since a superclass had a static of its name

Find `planner/03`, by a model's test.

**How it showed.** After an edit that was taken back, a list called `log` was empty.

**Cause.** Any static or transient field of that name, in any superclass, counted as the request to drop it.

**Fix.** A superclass's field counts only if it has the saved type, and is not the JDK's. A private one of the same name and type still counts, since that is just what a field looks like that the superclass has made
transient. To tell those apart, the layout would have to name each field's class.

**Test.** `MisreadingTest.aRemovedFieldIsCarriedThoughASuperclassHasAnotherOfItsName`.

**Cost.** A superclass's field that is made transient and given another type is carried, not dropped.
