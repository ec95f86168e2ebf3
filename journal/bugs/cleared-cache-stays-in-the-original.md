# A callback clears a `@LazyInit` field, and the original keeps its value

**Find:** `borrow/06`, by a model's test.

**How it shows.** `load.add(50)` adds a weight and sets the total to null. The dock's total stays 100.

**Cause.** `Shadow` passed over every difference in such a field.

**Fix.** Only a change from null is passed over. A cache that the original has filled during the loan is cleared if anything beneath it has changed (`StaleCaches`).
The lender does that, since to send each such holder back would make parallel callbacks collide in it.

**Tests.** `UnseenStores.aClearedCache`. `aFilledCacheIsNoChange` must not fail.

**What stays.** A store into an empty `@LazyInit` field, with no other change to its object, counts as a getter's. The barrier cannot tell them apart: it reports a getter that unboxes its cache too.
