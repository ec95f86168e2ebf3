# A load made a deleted key exist again (core3/07)

A model's test found it.

- **How it showed.** A deleted object with its own `hashCode` existed again, blank, as soon as an object that had it in a `HashSet` was loaded.
- **Cause.** The load's call of `hashCode` was an ordinary first use.
- **Fix.** Such a call is answered by a scratch instance, as a new object would answer: a blank one if the method reads no field, or else a constructed one if the constructor only gives fields their values.
- **Test.** `Lifecycle.aLoadDoesNotMakeADeletedKeyAnew`, seen failing.
- **Cost.** None measured; the scratch instance is made at each load.
- **Wrong guess.** Answering by identity is simpler, but a hash that goes by the key would then not find its entry, which one process does.
- **Second fix.** If the hash read fields and the constructor or a load hook had effects, the key was still made anew. In [format 3](../record-and-compare.md) a state has the hashes of such keys, and a deleted one is placed by that. `Lifecycle.aLoadDoesNotRunADeletedKeysConstructor` and `ReloadingTest.noHashCollectionMakesADeletedKeyAnewAndEachFindsItsKeysAfterAnEdit` test it.
- **Third fix.** A key that is too deep or too long to look through now has its hash saved too, and a `Set.of` with two elements needs none. The migration only probes keys.
- **Limit.** A larger `Set.of` or `Map.of` keeps no hashes, so it still asks.
