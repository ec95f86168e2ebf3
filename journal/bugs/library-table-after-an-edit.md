# A library's table lost its keys after an edit of hashCode or compareTo

Finds `tools/02` and `connect3/10`, by models' tests. The second was a multiset, which is neither a set nor a map.

**How it showed.** After an edit of only `Lane.hashCode`, an `ImmutableMap` missed its keys, with no error. After a change of the key's fields the state was refused.

**Cause.** Such tables are copied as they lie. Only a changed layout made a load look at them, and it could only refuse.

**Fix.** A table's layout has a hash of the whole application. Where that differs or is missing, each key is looked up; nothing is guessed from bytecode. A table that misses one is laid out anew in
place, so that its holders and views stay right. An immutable one gets the fields of the twin that its `writeReplace` and `readResolve` build. A changeable one with serialisation hooks is cleared and
filled. The result is checked against the entries from before, and undone if any is lost. The load saves the mended state, so an undoing never sees the old one. What cannot be mended is refused.

**Tests.** `LibraryTablesTest`, `ReloadingTest.aLibrarysTablesFindTheirKeysAfterAnEditOfOnlyTheirHashOrOrder`, and two in `TwoVersionsTest`.

**Cost.** Up to nine bytes in a table's layout. A lookup for each key in each load after an upgrade, until the object is saved, and in calls to or from an embedded client.

**Traps.** Mending the set inside an `ImmutableSortedMap` first would give its keys other values, so maps come first. A bimap found all its keys and none of its values: my first version missed that. A
small `ImmutableSet` finds its keys by luck, and keeps the old sum of their hashes. An inner set of a `LinkedHashMultimap` is not refilled, since that would change the order of all entries.

**What the first fix broke.** It listed a `ContiguousSet` of 100 million numbers, which never loaded (`recheck4/02`); a table with more keys than its graph has bytes is now passed over. It refused, after any edit, a map that
denies an expired key (`recheck4/03`); a key now counts as found if a table inside finds it. One that keeps such keys in arrays of its own is still refused until they are swept.

**Left by that fix.** A table with none of a set's or a map's methods cannot be asked. One that cannot be mended, and was saved with no hash, is refused only if a key's layout has changed. Otherwise a key that had
been changed in place, under the same classes, would keep released data from opening. An object that has stored its own hash code keeps it.

The other way round, a key that has expired or changed in place looks like one that an edit has lost, and only the old code could tell them apart. That was `lost-keys-after-an-edit`, which [format 3](../record-and-compare.md) closes by a checksum and a record of the missed keys.
`UnnoticedEditsTest.alsoIfOneOfItsKeysHasExpired` and `LibraryTablesTest.anEditOfOtherCodeLeavesAKeyThatHasChangedInPlaceWhereItWas` test it.

**Tried for `lost-keys-after-an-edit`, and undone.** A record whose `hashCode` the compiler has made has no code to edit, so I stopped blaming an edit for such a key. A table with an expired key then opened.
But so did one whose key's own `hashCode` had been removed, and it missed a live key with no error, where it is refused today. Both ran on the codec alone.

Those two loads have the same classes, and each has a key that its table denies. The state has only one hash of the whole old application, which says neither what was edited nor whether the key was found then.
A fix must store more, such as each key's hash code and how it compared with its neighbour. That changes the format, and cannot help the states that are stored already.

**A wrapper of one of the JDK's maps stays a [limit](../../docs/limits.md#keys-that-your-code-works-out).** None of these was built:

| way | why not |
| --- | --- |
| Record its misses, as for other tables | It lists the helper's results, which a helper that adds a prefix never finds under any code. |
| Compare its lookups under both versions in `check-app` | A shorter expiry or a stricter filter denies more keys too. |
| Add each key again, and see whether the map grows | That runs the application's `put`, which may write through to another system. |
| Record a hash of the helper's code | It refuses the edit that empties a cache on purpose, and the one that converts the keys. |
