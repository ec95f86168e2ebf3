# A scan that failed under a monitor saved half the hold

Find `connect/02`, by a model's test.

**How it showed.** A method cleared a list and filled it from a scan. Another node died, the call failed, and the list was saved empty.

**Cause.** The fault killed only the page's own thread. The living caller threw its `ThreadFailedError`, and left each monitor as for any exception.

**Fix.** `Scan.take` kills the caller first, and for a worker of a parallel stream also the thread that made the scan. Asking for the page again was not chosen: the caller would have its error after two time limits, not one.

**Test.** `StoredReadsTest.aPagesFaultIsItsCallersDeath`. The parallel stream has no test.

**Cost.** None.
