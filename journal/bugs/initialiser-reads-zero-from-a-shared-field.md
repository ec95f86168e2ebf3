# An initialiser read zero from another shared object's field

Finds `field/18` and `leads/12`. A model's test found them.

**How it showed.** `int rate = Weft.get(Config.class, "main").rate` gave 0 at a load. For an added field that was then saved.

**Cause.** The expression is cut out of the class file as it was compiled, and ran unwoven, so it read the empty handle. An added field of an inner class also ran too early, like those of `field/14`.

**Fix.** The generated class is woven (`Weaving`), by the application's loader or by the agent. The loading thread may use the body's own fields, in an undoing too. A wrong default that 0.2.0 has saved cannot be mended.

**Test.** `Loads.anInitialiserReadsAnotherObjectsField`, `ClassChangeTest.anAddedFieldFindsWhatItReadsReady`.

**Cost.** None known.
