# After a refused release, writes went to a replaced part

Find `state/04`, found by a model's test.

**How it showed.** A method caught the `RefusedError` of a `synchronized` block, and changed an order that it had looked up before. That
release was acknowledged, and the state did not have the change.

**Cause.** The undoing had replaced the order. It fails every other thread that may hold a replaced part, but spares its own. The barrier
refuses a replaced part only if it has a claim, and an object that has never reached outside has none.

**Fix.** If the undoing thread has a frame in the object, the parts are claimed first: those of the live state, and those of the last
save, since the hold may have removed one that the undoing brings back as a copy. The later store is refused at its line. Failing the thread
would be simpler, but would end every method that catches such a refusal and goes on with the object's fields.

**Test.** `UnseenChangesTest.aPartThatAnUndoingHasReplacedIsRefusedToTheThreadThatGoesOn`.

**Cost.** Such an object's parts stay claimed, which slows its stores.
