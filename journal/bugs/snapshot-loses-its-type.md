# A collection from another object's field had only the field's type

**Find:** `snapshot-loses-its-type`, by a model's test.

**How it showed.** A `HashSet` in a field of type `Collection` was no `Set` to a helper that was given it, and equal to none. A `TreeMap` was no `NavigableMap`.

**Cause.** Such a copy is behind a proxy that refuses changes, and that had only the declared interface.

**Fix.** The proxy has all the JDK's collection interfaces of the copy. A woven cast, `instanceof` or `switch` for a class of collections gets the copy itself, which the write barrier then guards (`TypeTestSites`). So does one for `Deque`, since no proxy can be both that and a `List`.
To drop the proxy altogether would be simpler. But the barrier knows the JDK's changes to an argument only from a list, and the proxy refuses them all.

**Left.** `getClass` and `Class.isInstance` still see the proxy.

**Tests.** `Roundabouts.theKindOfCollectionInAnotherObjectsField` and the two after it.

**Cost.** One more type test before each cast to a class of collections.
