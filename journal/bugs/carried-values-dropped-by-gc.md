# A collection wiped the carried fields of a part that old code had in hand

Find `operator/02`, by a model's test.

**How it showed.** Old code took a parcel out of a queue and later put it back. The fields that only the new version has came back as defaults.

**Cause.** Carried values were held softly, in case they led back to their owner, and a cleared one was taken for none.

**Fix.** Each value is held strongly unless it does lead to an object that carries something. If such a one has been collected, writing its owner is refused.
A field woven into every class would need no exception, but would show to all code that reflects on its own fields.

**Tests.** `ClassChangeTest.aPartKeepsWhatItCarriesWhileOldCodeHasItInHand`, `aCarriedValueThatLeadsBackKeepsNothingAliveAndIsNeverDroppedSilently`.

**Cost.** Reading an object with carried values walks those once.
