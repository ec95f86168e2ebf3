# A load went through the whole network of shared keys

Finds `field/15` and `field/16`, both by a model's test.

**How it showed.** A ring of 2,100 towns, each with a `HashSet` of neighbours, overflowed the stack at every load. Of two towns that held each other,
one was hashed while half loaded, and never found again.

**Cause.** Filling a hash collection calls its keys, which loaded each key, and so its keys.

**Fix.** A load's call that only reads is answered from a scratch copy of the key's saved state, whose own keys are not called (`Peeks`, `Reads`).
Saving the hashes was the other way. It would not have opened the states that are stored already, and goes stale when `hashCode` is edited.

**Test.** `MakingTest.aLongRingOfKeysLoadsAndEachIsFound`.

**Cost.** A small key's state is read for each question, where it was loaded once.

**Open.** A key whose `hashCode` has a `synchronized` block, or reads a transient field of a class with a hook, is still loaded, and its keys in turn.
