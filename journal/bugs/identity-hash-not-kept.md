# Some parts lost their identity hash

Find `field/20`. A model's test found it.

**How it showed.** A copied table no longer found its own keys.

**Cause.** No hash was written for an `Iterable` that seemed to be a table's node, or for an object with its own `hashCode`. In a call, a table that hashes through a helper class was not seen to be one.

**Fix.** Both exceptions are gone, but for the JDK's immutable objects, which may be constants of each process. Calls into helper classes are followed two deep.

**Test.** `FidelityTest.anyPartKeepsItsIdentityHash`.

**Cost.** Five more bytes in a state for each collection, record and other object with its own `hashCode`. Replacing one by an equal one is a change to save.
