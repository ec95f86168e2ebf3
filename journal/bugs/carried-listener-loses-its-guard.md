# A listener that another version has carried is no longer guarded

**Find:** `upkeep/13`, by a model's test.

**How it shows.** After one save by a version without the listener's field, the listener changes its copy with no error.

**Cause.** The reader dropped the list of copies of a callback that it kept as bytes.

**Fix.** `OpaqueValue` keeps the list, and the writer writes it again.

**Tests.** `LoansBetweenVersionsTest.aCarriedListenerKeepsItsListOfCopies`.
