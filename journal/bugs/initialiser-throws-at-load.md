# An initialiser or readObject that threw on saved values lost the object

Find `field/04`. A model's test found it.

**How it showed.** `transient String label = driver.toUpperCase()` met a null `driver` at a load, and the object never loaded again.

**Cause.** That code runs at each load on values that it never meets in one process, and a throw refused the load.

**Fix.** The load goes on. An initialiser is run on the first values of the saved fields that it reads, which is what it met in one process; if that fails too, the field is [left unset](read-object-leaves-zero.md). After `readObject` has thrown, the object keeps what it had set by then. Either is logged. A failure of a file, the network or a database still fails the load, since the next may succeed.

I decided against trying that code at every save, which could have refused the release: an initialiser or `readObject` often opens a connection or starts a thread, and would do so each time.

**Test.** `LoadingTest.codeThatThrowsOnTheSavedValuesDoesNotKeepThemFromLoading`, `aLoadThatMaySucceedLaterFailsForNow`, `SavedStatesTest`.

**Cost.** `check-app` logs such a throw, and no longer fails for it.
