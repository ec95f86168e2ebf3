# A set that was loaded during an undone rename missed its key

A model's test of [the fix for `atomic/04`](undone-rename-hides-a-key.md) found it. Its name was `undone-hash`.

**How it showed.** A transaction renamed a shared key, whose `hashCode` reads the name. Another object with that key in a `HashSet` was loaded, and the transaction threw. The set then missed the key until its next load.

**Cause.** The load asked the live key, and got the hash of the undone name.

**Fix.** While a hold may have changed a key, a load's question is answered both from the saved state and live. If the two differ the load gets no answer, and uses the hash that its collection has saved. That is where the key would lie in one process.

**Not chosen.** The saved state's answer is wrong for a load just after a commit. Waiting for the hold's end hangs if the holder calls the loading object. Giving no answer during any hold would hide the key after an edit of `hashCode`.

**Not covered.** A `Set.of` or `Map.of` saves no hashes, so it still takes the live answer.

**Test.** `BesideAnUndoingTest.soDoesOneThatWasLoadedDuringTheRename`.

**Cost.** Each such question reads the key's saved state once more. That was not timed.
