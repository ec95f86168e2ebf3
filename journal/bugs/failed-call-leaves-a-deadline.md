# A failed call left its callee's deadline on a pool's thread

A model's test found it (`signals/05`).

**How it showed.** A method used `within` and called back to the caller's node, and its own node died. A later task of the pool was cancelled.

**Cause.** The callback brought the callee's scopes to the origin. Their ends would have come with the return.

**Fix.** `Signals` counts the scopes that have begun on its own member. When the thread's outermost call fails, all others end, and their children are cancelled.

**Cost.** None on a call. Noting the number of scopes at each departure, as first proposed, would have unpacked the signals on every hop.

**Test.** `SignalsInFaultsTest.theDeadlineOfAFailedCalleeDoesNotCancelAPoolsNextTask`.
