# A load hook's writes, and added fields' defaults, were not saved

Finds `threads/05` and `state/13`, both by a model's test.

**How it showed.** A hook paid what was owed and cleared its list; after the next load it paid again. A field added as
`UUID.randomUUID()` gave another value at each call.

**Cause.** Nothing could be saved while an object was being loaded, and nothing saved afterwards.

**Fix.** The load has two stages. Once the state is read, the object is `FINISHING`: others still wait, and it is saved like any other.
If the state lacked a field, the object is saved before its hook runs. The hook's tasks are no longer a hold that nobody releases.

**Tests.** `MakingTest.whatAHookWritesIsSaved`, `ClassEvolutionTest`.

**Cost.** A hook that writes costs a save at each load. The first use of an object after a field has been added writes it once, even if the
use only reads and the default is a constant. So a roll back after a release that both adds a field and widens another meets objects
that were only read. Telling constants apart by their code was left out: it is one more guess.

**On the way.** The first version of the test hung: a task that captures `this` had always waited for the maker, also when the maker joined it.
See `makers-deadlock-with-holders.md`.
