# An initialiser left a part of a scan's copy in a static, and writes to it were lost

Find `stops/04`, by a model's test.

**How it showed.** After a scan, a booking succeeded and was not saved.

**Cause.** A copy's parts were frozen only if its class had a load hook.

**Fix.** They are also frozen if the object or one of its parts has a transient field.

**Test.** `ScanTest.noWriteIsLostInAPartThatACopysInitialiserLeftInAStatic`.

**Cost.** A scan walks each copy's parts. The write is refused, not saved.

**The other copies** were suspected from the code, and a booking after `weft get` was indeed lost. `CopiedParts` now freezes the parts of a copy for a look, a key or the migration too, if its load has reached outside it.
`SavedStateViewsTest.noWriteIsLostInAPartThatALooksInitialiserLeftInAStatic` fails without that. Keys and the migration take the same code, and have no test of their own.

**Left.** An object with no transient field is not frozen. The value of an added field may be a static's own object, which must stay changeable.
