# A `finally` in another branch doubled a permit

Find `recheck7/04`, by a model's test. No release had it.

**How it showed.** A method took a permit for a task in one branch, and took and released one in a `finally` in the other. A call took the first, and failed after its task had released. A `Semaphore(1)` then had two.

**Cause.** `PermitSites` took any later `finally` that releases for this taking's own, so the task's release did not end the loan.

**Fix.** A `finally` is not a taking's own if a jump or a return lies before it, and then another taking from the same field. This is still a guess from the order of the code, and costs nothing at run time.

**Test.** `FailedLockUsersTest.alsoIfAnotherBranchOfItsMethodReleasesInAFinally`.
