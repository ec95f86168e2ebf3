# A write outlived the lost release that it followed, in a field that a holder had reached

**Find:** `history/06`, by a model's test.

**How it showed.** A payment was lost with its node, and the receipt that was posted after it, without the board's monitor, stayed.

**Cause.** A repair spared the fields that a living holder had marked. The void change stayed in them, and the holder's release saved it with no dependency.

**Fix.** `Repairs` fails a holder that has any mark. A comparison of the fields was not tried: a void change may also be one that was never saved.

**Test.** `LostWritesTest.aVoidWriteDoesNotSurviveInAFieldThatTheHolderHasReached`.

**Cost.** Such a holder fails even if it used other fields than the void write did. That takes a lost record that reached its object.

**Since then.** [Records travel with the thread](../keep.md), so no release that a surviving node has seen is lost or undone. This fix and its test are gone.
