# A large state missed writes, and kept replaced values

Finds `leads/09`, `state/07` (its `large` variant) and `stress/01`, each found by a model's test.

**How it showed.** In an object of over 256 KB, a write through a bound method handle, or by a collector, was acknowledged and gone after a
restart. An object that replaced an array of 1 MB again and again ended node after node with `OutOfMemoryError`.

**Cause.** Such a state was written again only where the write barrier had reported a change (`values.tracking`). The barrier knows the
JDK from lists, so each gap in a list was a lost write. The index also held every object that it had ever met.

**Fix.** The index is deleted, with its hooks: about 1,800 lines. Large states go through `Revision`, which compares every object with
the last save and trusts no report. Adding the two cases to the lists was not tried: that is how the earlier releases fixed this kind.

**Test.** `UnseenChangesTest.eachIsSavedWhateverTheHolderHasDone`, the cases with `NONE`. Its `BLIND` ways change a part with no woven code
near, which is what a missing entry of any list comes to. Nothing is left to test for the index's memory; the script of `stress/01` holds.

**Cost.** A change to a large object costs a pass over it again. `large-states.md` measured 71 ms in place of 1.1 ms for a map of 10 MB,
and 344 ms once its parts are claimed; this was not measured anew. Only the difference is still sent and written. The encoding runs outside
the loop's lock, as it did for every state that the index gave up on.
