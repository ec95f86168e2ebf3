# A callback clears a cached hash code, and the original keeps it

**Find:** `borrow/07`, by a model's test.

**How it shows.** A callback adds a stop to a route. The dock puts the route in a set, which then misses an equal one.

**Cause.** A cached hash is written as zero, so the route itself looked unchanged, and only its list went back.

**Fix.** `StaleCaches` clears the hash of each lent object that leads to a changed one, before any key is added again.

**Tests.** `UnseenStores.aClearedHash`.
