# A listener in a transient field changes a copy that it has attached

**Find:** `objects/04`, by a model's test.

**How it shows.** A listener makes a list in its maker's map during its loan, and adds to it in a later call. The maker has only the first event.

**Cause.** Only a save of the listener marked what it had attached.

**Fix.** `KeptCopies` marks that when the loan ends. If the callback was dropped, such a mark goes as the others do.

**Tests.** `UnseenStores.aValueThatAnUnsavedListenerHasAttached`. Its first form used `computeIfAbsent`, which was refused already. `aPartThatAnEarlierCallbackHasAttached` must not fail.

**Cost.** Two more walks of what a callback has captured, at the end of each loan. A keeper's store into a part that a callback has collected walks the stack, until the mark goes.
