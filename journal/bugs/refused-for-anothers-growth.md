# A call was refused for another's growth, and its write stayed

Find `pressure/04`, by a model's test.

**How it showed.** A payment threw `RefusedError`, and was made.

**Cause.** With no holder a call saves the live state, with the changes of every other call.

**Fix.** If that is refused and other calls have changes, it saves only its own fields.

**Test.** `TaskOutcomesTest.aCallIsNotRefusedForWhatAnotherHasChanged`.

**Cost.** A second encoding after a refusal.
