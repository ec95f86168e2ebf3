# A scan that reads the clock was refused beside an added random field (narrowed)

A cost of [an earlier fix](look-invents-a-value.md), which a model's test showed. 0.5.0 ran such scans.

**Cause.** A scan runs on two copies with different values in the added field, and is refused if the results differ. A clock makes them differ too.

**Fix.** The result stands if `ClosedCode` can follow every call of the filter and the view, and finds no read of the field. That covers getters, arithmetic, texts, `java.time` and records.

**Not chosen.** To trust a search that may miss a read would show a value that the object never has, as when `toString` reads it. To load the object, which saves the field, would make a scan write.

**Test.** `SavedStateViewsTest.noLookShowsAValueThatAnAddedFieldNeverHas` has two views that must pass, and two with a clock that must not show the value. The marked test now makes a list, which is not followed.

**Cost.** The code is read again for each object whose results differ. That was not timed.

**Left.** Any other call, a load hook, a transient field, and an added field of a part.
