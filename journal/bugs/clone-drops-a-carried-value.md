# A clone lacked its original's carried values

**How it showed.** A version without a field replaced a part by its `clone()`. The version with the field then found it empty.

**Cause.** Carried values are kept beside their object, by its identity, and the JDK's `clone` copies only the object.

**Fix.** Woven code reports each clone, which then gets the same values (`Clones`). A process that carries none pays one load.

**Test.** `TwoVersionsTest.aCloneHasItsOriginalsCarriedValues`. It replaces a test on unwoven classes, where no fix could show.
