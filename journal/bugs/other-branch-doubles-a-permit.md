# A `finally` in another branch doubled a permit

Find `recheck7/04`, by a model's test. No release had it.

**How it showed.** A method took a permit for a task in one branch, and took and released one in a `finally` in the other. A call took the first, and failed after its task had released. A `Semaphore(1)` then had two.

**Cause.** `PermitSites` took any later `finally` that releases for this taking's own, so the task's release did not end the loan.

**Fix.** A `finally` is not a taking's own if the code goes straight from the taking to a return, or to a jump past the `try`. That costs nothing at run time. With a condition on the way, it still counts as the taking's own.

**A wrong first version** counted any jump, even one to a `try` that both branches share. A model's test (`last/02`) then lost a permit in a crash; its script holds now.

**Test.** `FailedLockUsersTest.alsoIfAnotherBranchOfItsMethodReleasesInAFinally`.

The [one rule for permits](../permits.md) has since replaced this fix. A failed call now gives back only what its own handlers release.
