# A reader saved a failed holder's half-done work

Finds `state/11`, `state/12` and `leads/13`, each found by a model's test.

**How it showed.** A holder had taken money from one field and was killed. The half stayed, because a call beside it had used a getter by
reflection, `Properties.store` or `collect`; had first counted itself in an array; or had changed over a million objects of its own.

**Cause.** The first three were reported as changes, for fear of missing one. A store into an array of primitives set its mark without
beginning the watch. A full log counted as "all that it has read".

**Fix.** With a comparison behind the reports, they need not guess: a reflective call goes by the method's name, and a collector reports what
its supplier gives, not its result. The array's mark comes before the barrier, and begins the watch. A full log drops what is no part.

**Left.** A call that really changes the holder's own field saves the object whole (`half-a-hold`); `unlocked-writes.md` shows why no design avoids that.

**Test.** `UnseenChangesTest.aReaderSavesNoHalfDoneWork`.

**Cost.** A pass over the state for each million objects that a watched thread changes.
