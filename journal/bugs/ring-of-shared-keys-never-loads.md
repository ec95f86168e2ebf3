# A load went through the whole network of shared keys

Finds `field/15` and `field/16`, both by a model's test.

**How it showed.** A ring of 2,100 towns, each with a `HashSet` of neighbours, overflowed the stack at every load. Of two towns that held each other,
one was hashed while half loaded, and never found again.

**Cause.** Filling a hash collection calls its keys, which loaded each key, and so its keys.

**Fix.** A load's call that only reads is answered from a scratch copy of the key's saved state, whose own keys are not called (`Peeks`, `Reads`).
Saving the hashes was the other way. It would not have opened the states that are stored already, and goes stale when `hashCode` is edited.

**Test.** `MakingTest.aLongRingOfKeysLoadsAndEachIsFound`.

**Cost.** A small key's state is read for each question, where it was loaded once.

**Second fix.** A `hashCode` with a `synchronized` block was still loaded. It now runs on the scratch copy too, whose monitor is nobody else's. The same hole was open for every
method that bytecode could not show to be pure. A call that is made to hash or compare keys now says so (`KeyUse`). Once loads are 100 deep, such a call is tried on the copy whatever it
calls, and its answer counts if the copy's state is unchanged. Tests: `ReloadingTest.aLongRingOfKeysLoadsThoughTheirHashHasASynchronizedBlock` and `aLongRingOfSortedKeysIsSortedAnewWhateverTheirOrderCalls`.
It costs a byte in those requests, and two encodings of each such copy.

**Limit.** A key that reads a transient field of a class with a load hook is still loaded, and its keys in turn: only the hook can give that field its value.
