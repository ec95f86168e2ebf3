# During a roll, a large state does not save a callback's write to an added field

**Find:** `upkeep/10`, by a model's test.

**How it shows.** A carrier with new code signs a booking of a dock with old code and 3,000 bookings. After the roll the field is null.

**Cause.** The original gets the value to carry, which changes its codec and none of its fields. `Revision` compared it by the codec of the last save.

**Fix.** A revision gives up if an object's codec has changed. Three other places had the same blind spot. `Shadow` let the later of two callbacks overwrite the other's value, and an undoing that fills an object again left the value with it.
And an object whose old class has only final fields was not lent at all.

**Tests.** `LoansBetweenVersionsTest.aLargeStateSavesAnAddedField`, `theLaterOfTwoChangesToAnAddedFieldFails`, `anUndoingTakesAnAddedFieldBack` and `aClassThatCouldNotChangeMayGainAFieldThatCan`.
