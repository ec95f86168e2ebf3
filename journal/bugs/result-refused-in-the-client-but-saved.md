# A result was refused in the caller, and the method's writes stayed

Find `connect/05`, by a model's test.

**How it showed.** An older client got `RefusedError` for a receipt with a new enum constant, and had been charged.

**Cause.** The owner releases and saves before the caller reads the reply, and the caller's refusal looked like the owner's, which undoes the writes.

**Fix.** For a `synchronized` method the caller throws an `IllegalStateException` that says that the method ran and its writes stay. Undoing is not possible: the release is saved, and other threads may have seen it.

**Test.** `TwoVersionsTest.aResultThatTheCallerCannotReadIsNoRefusal`.

**Cost.** Code that catches `RefusedError` does not catch this case; the refusal is its cause.
