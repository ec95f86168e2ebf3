# A callback's store is dropped if it puts back the value that was lent

**Find:** `borrow/05`, by a model's test.

**How it shows.** A bay is free. A callback calls `dock.occupy()`, and then sets `bay.state = "free"`. The call returns, and the bay stays occupied.

**Cause.** The borrower only compared each copy with its former self. It saw no change, so the lender checked nothing.

**Fix.** The write barrier notes the copies that are stored into (`BorrowedStores`), and the reply names those that ended as they began. If such an original has changed, the call gets the manual's error for two changes.
A cluster that 0.5.0 has started reports them once its upgrade is finalized.

**Tests.** `UnseenStores.aFieldGetsItsOldValue` and the five programs after it. `anOldValueWhoseOriginalStillHasIt` and `aReaderBesideAChange` must not fail.

**Cost.** A weak reference for each borrowed object that can change, and for each node of a map. The barrier stays on in a process that has borrowed one. This was not timed.

**Rejected.** To send such a copy back as changed needs no new format. But the barrier also reports calls that only might store, and a reader that enters its lender again would then fail.
To fail whenever an original has changed would fail all those readers.
