# A failed call's handler gave back what the undoing had given back

**Find:** `atomic/15`, by a model's test.

**How it showed.** A call without the monitor took one from a stock beside a transaction, and put it back in a `finally`. The transaction threw, and a stock of 3 became 4.

**Cause.** The undoing failed the call, and took its unsaved change back with the hold's. Its handlers then ran, and their writes stayed. So half of the call was undone.

**Fix.** Once an undoing has taken back a call's changes, any further change of that call fails the object over, so it is never saved (`LateChanges.undone`).
It counts for every field, since a handler may make up for one field in another. It also counts for a call that had failed just before the undoing.

To throw at the handler's store would spare the object, but would cut the handler short before it unlocks or closes anything.

**Test.** `BesideAnUndoingTest.aFailedCallDoesNotGiveBackWhatTheUndoingHas`.

**Cost.** That failover fails the other threads in the object, and those that queue for it. A call that changes nothing more causes none.
