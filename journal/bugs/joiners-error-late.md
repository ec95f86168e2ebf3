# A joiner gets its error late after two faults

Find `record/05`, by a model's test. It is open, as `joiners-error-late`.

**How it showed.** After two faults in a row, a `join` from a third process can get its error 5.5 s after the first.

**Cause,** as the tester read it. `Joins` has no time limit of its own. It waits for the origin's eviction, and then until every node has noticed the fence.

**Fix.** None was tried, since lost writes and wrong answers came first.

**Test.** A case of `LateInFaultsTest` is expected to fail.
