# An unseen change was acknowledged, and undone with a hold

Find `objects/20`, by a model's test.

**How it showed.** A method added to its list through a proxy of a bound method handle, and returned. A transaction that had changed the list threw, and the entry was gone.

**Cause.** The comparison gave the holder the whole difference in a field in which it had reported a change.

**Fix.** A call that binds a method handle, or calls native code, answers for each field that it has reached by then and that changes during the call.

**Test.** `TaskOutcomesTest.anUnseenChangeToATransactionsFieldFailsWithThatTransaction`. The native case has no test.

**Cost.** Such a call counts as a writer beside a holder of that field, even if it only reads.

**Not changed.** A proxy that is asked for by reflection, and gets the part as an argument, looks like any call of an interface. To doubt all reflection would make each Jackson reader a writer.
