# A home-made table missed its keys after an edit, and a heap kept its old order

Find `upkeep/09`, by a model's test, and `heap-keeps-its-old-order`. What is left keeps the name `unchecked-edit-of-keys`.

**How it showed.** Nodes started with no check on a jar in which a key's `hashCode` had changed. All 40 rates of a home-made table read as 0. After an enum was reordered, a `MinMaxPriorityQueue` gave neither order.

**Cause.** Only a class with a set's or a map's methods had a checksum.

**Fix.** A class that hashes or compares records sums of the keys in its arrays and lists (`KeyArrays`). A load under other code is refused if one differs. The bytes stay, so the old code opens them.
The sums follow the fields in the object's head. 0.5.0 passes over those bytes, so they need no level.

**Tests.** In `MisleadingEditsTest`: a table, one with chains, a sorted list, a heap, and a plain list that must still open.

**Cost.** Each save hashes or compares those keys, and such a class takes the general walk. That was not timed. An array of values that are no keys is refused too, if its class hashes such objects and their hash is edited.

**Not built.** Calling the table's own lookups at a load cannot tell a lost key from a value, and may have effects. A hash of `hashCode`'s bytecode refuses the find's control, whose edit keeps every hash.

**Left.** A tree of nodes has no array, and summing beneath each node would take quadratic time. A save does not ask keys that hold collections, shared objects or transient fields, since that could change or load them.

**Why a load cannot close it.** It has the saved tree and the new code. Whether that code orders the keys as the old did can be asked only of the old code, which is gone, or of sums that it left.
But a save cannot ask every key, as said above, and nothing shows which fields of an arbitrary class are keys. Only `check-app --beside` has both versions.
To refuse every changed jar that has not passed it would also stop a cluster that is down and needs a fix.
