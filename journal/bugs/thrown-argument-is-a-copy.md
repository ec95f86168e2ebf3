# A callback throws its argument, and the caller gets a copy

**Find:** `borrow/12`, by a model's test.

**How it shows.** The dock removes `e.parcel` from its list, and the parcel stays.

**Cause.** Values that cannot change were lent only if the method's result could be an object. Any method can throw one.

**Fix.** A callback's call on its object lends every argument that has an identity.

**Tests.** `UnseenStores.aThrownValueThatCannotChange`.

**Cost.** A callback that reads a record loses the codec's short cut. This was not timed.
