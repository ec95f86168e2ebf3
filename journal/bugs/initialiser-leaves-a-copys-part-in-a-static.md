# An initialiser left a part of a scan's copy in a static, and writes to it were lost

Find `stops/04`, by a model's test.

**How it showed.** After a scan, a booking succeeded and was not saved.

**Cause.** A copy's parts were frozen only if its class had a load hook.

**Fix.** They are also frozen if the object or one of its parts has a transient field.

**Test.** `ScanTest.noWriteIsLostInAPartThatACopysInitialiserLeftInAStatic`.

**Cost.** A scan walks each copy's parts. The write is refused, not saved. Copies for the tools' views, keys and the migration are still not frozen.
