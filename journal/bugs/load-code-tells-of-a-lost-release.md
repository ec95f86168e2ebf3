# A `readObject` logged a release that a crash then lost

A model's test found it (`recovery/04`).

**How it showed.** An order had left the heap with its last write unsaved. Its next load logged the amount, and a crash lost that.

**Cause.** `expose` waited for saves only on behalf of a frame, and a load runs in none.

**Fix.** `Causality.exposeLoad` waits for the thread's and the object's records, whatever code the load runs.

**Test.** `QuietReleasesTest.codeThatALoadRunsReachesTheOutsideOnlyAfterTheSave`.
