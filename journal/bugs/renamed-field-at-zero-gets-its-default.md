# A renamed field that held zero got its initialiser's value

Find `tools/04`, by a model's test.

**How it showed.** After a rename of `int free = 4`, a full dock had four free places.

**Cause.** A likely rename passed if the old value was null or zero, and the new field's initialiser then ran.

**Fix.** It passes only if each lookalike is still null or zero after the initialisers.

**Test.** `MisreadingTest.aRenamedFieldAtZeroDoesNotGetItsDefault`.

**Cost.** Removing an unused field and adding one of the same type with a default needs the old one declared `transient`.
