# Keys that had changed were saved, and never loaded

Finds `field/02` and `state/03`. A model's test found them.

**How it showed.** A release was acknowledged although two keys had become equal, or a key's `compareTo` would throw. Every later load was refused, so the whole object was lost.

**Cause.** The load rejected more than the save did. The save took any key with final fields for unchangeable, and never looked at `Set.of`, `Map.of` or `Hashtable`. The load added every key again with the application's code, and refused when one went missing.

**Fix.** No check at the save can be complete, since a shared key changes with no save of its holder. So the load of a state is total: sorted collections and heaps are filled in their saved order with no comparison (`OrderedCodec`), and a hash collection that loses a key is filled with stand-ins that equal nothing, which are then swapped for the keys (`StandIn`). The save's check looks through final fields (`DistinctKeys`). It excuses the keys of a collection that was loaded with ties, or an object that 0.2.0 saved so could be read but never written.

I first meant never to compare at a load. But an upgrade may edit a comparator or reorder an enum, and the tree would then silently miss its keys. So the head has a hash of the application's code, and where that differs or is missing, the order is checked on the finished graph and mended if it is strictly wrong. For shared keys the hash covers only their class and the comparator's, lest each upgrade load a whole network; an edit of a helper class alone is then missed. A sorted collection in a call is always checked, since its keys get new identity hashes.

The seeded test found two more faults in my own change: `Set.of` could find a key that a half-filled graph had misplaced, and the trial copy blamed transient fields for keys that throw anyway.

**Test.** `LoadingTest` (four cases), `SavedStatesTest`, `Loads.sharedKeysBecomeEqual`.

**Cost.** A collection whose keys lead to anything changeable is hashed at each save, and its state is written whole rather than revised. A collection in an order of the application's has four more bytes, which change at an upgrade.
