# A `finally` around a failed hold kept what it did with that hold's work

Find `record4/04`, by a model's test. It came with [a fix for `design/11`](handler-outside-the-block.md), and 0.5.0 did not have it.

**How it showed.** A loop stored the first parcel of an inbox under the monitor, and took it from the inbox in a `finally`. The thread failed in the second round, and that parcel was in neither place.

**Cause.** The handler's write was saved, since the call had changed that field before. But the earlier write was the first round's, and the second carried the hold's work out in a local variable.

**Fix.** The earlier fix is taken back, so a handler's writes again go with the failed hold.

**Not chosen.** To keep such a write only in a call's first hold still loses a parcel if the call has added one before. To keep it only if it restores the field's earlier value fails for a counter that other calls share,
and is fooled by a value that returns. A sound rule must show that nothing flows from the block to the handler, by a local variable or the heap. None of these was built.

**Test.** `AroundAFailedHoldTest.aParcelThatTheHoldHasNotStoredStaysInTheInbox`.

**Cost.** `handler-outside-the-block` is as wide as in 0.5.0.
