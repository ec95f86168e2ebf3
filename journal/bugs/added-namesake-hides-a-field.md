# An added field hid the writes to a superclass's field of the same name

Find `tools4/02`, by a model's test.

**How it showed.** A roll added `Shipment.reason` beside `Entity.reason`, which was null everywhere. After the roll was taken back, 20 writes to the superclass's field read as null.

**Cause.** Two fields of one name are stored with their classes' names. So the unedited field got another stored name, and the old code found only the carried null under the plain one.

**Fix.** `Namesakes` gives a saved field today's name where the layout leaves no doubt. A full name fits the field of that class, and outdates a carried plain one. A plain name fits the one namesake that the layout lacks.
The format is unchanged. To remove one of two such fields is no longer refused as a rename.

**Test.** `MisreadingTest.aFieldKeepsItsWritesBesideAnAddedOneOfItsName`, for either class gaining the field.

**Left.** The first load after the edit is still refused if the field has a value, now with advice that fits. So is a state with two such fields after `@RenamedFrom` on one of their classes.
A state that 0.5.0 has taken there and back, with a plain value beside both full names, is not mended.

**Cost.** None.
