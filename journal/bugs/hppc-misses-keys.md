# HPPC's tables missed their keys after an edit

Find `connect4/03`. A model's test found it.

**How it showed.** After a record key gained a component, an `ObjectIntHashMap` and an `ObjectHashSet` loaded and found almost none of their keys. After an edit of a value's `compareTo`, so did `getKey` of Commons' `TreeBidiMap`.

**Cause.** `KeyTable` knows a table by the names of its methods. HPPC says `keys` for `keySet` and `ObjectSet` for `Set`, and Commons says `inverseBidiMap` for `inverse`.

**Fix.** Those names count too, and HPPC's keys are listed by `toArray`. Its tables are then refused, and the `TreeBidiMap` is laid out anew.

**Tests.** `UnnoticedEditsTest.aTableThatListsItsKeysByCursors` and `aTableWhoseKeySetIsCalledKeys`, and `LibraryTablesTest.soDoesOneOfCommons`.

**Dropped.** Taking any `keys` method, or any interface whose name ends in `Set`. HPPC's own iterators give cursors, and a `RuleSet` may list rules and look up orders. Each element would be taken for a lost key,
and a sound state refused after any edit. So a table with other names still cannot be asked by a load (`tools/02`).
`check-app --beside` has both versions, and compares the hashes and orders beneath such a table (`HiddenTables`).

**Cost.** The same as for [other tables](library-table-after-an-edit.md). The docs no longer say that all of Guava's and Eclipse's can be laid out anew: the tester found five that are refused.
