# A library's maps lost their keys when a key's class changed

Find `tools/02`, by a model's test.

**How it showed.** After a record gained a component, `ImmutableMap` found 2 of 20 keys. After an enum was reordered, `ImmutableSortedSet` missed its own elements.

**Cause.** Such collections are copied field by field, with their tables and order.

**Fix.** `StaleTables` looks up each key that depends on a changed class, or on an enum's order, and refuses the load if one is missed. So `check-app` and a roll stop before anything is changed.

**Test.** `TwoVersionsTest.aLibrarysTableDoesNotLoseItsKeys`.

**Cost.** One lookup for each key in a load that meets a changed class, and in every load of a library's sorted set.

**Open in 0.3.0**, and [since fixed](library-table-after-an-edit.md). The state ought to open (`aLibrarysTableOpensAfterItsKeysHaveChanged`). Building the table again through its serialisation hooks was considered and not tried: views and inner sets, such as a multimap's, refer to the old table, and have no hooks of their own. An edit of only `hashCode` or `compareTo` changes no layout, and is still not noticed.
