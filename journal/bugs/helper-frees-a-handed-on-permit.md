# A failover freed a permit that a helper would not have released

A model's test found it, beside [`latch/04`](finally-loses-its-permit.md).

**How it showed.** A `finally` called `releaseUnless(handedOn)`. A failover freed the permit though it may have been handed on, so the semaphore could get one too many.

**Cause.** `ReleasingFinallys` followed the control flow of the handler, but counted any release anywhere in a helper.

**Fix.** A helper is read like the handler: only a release that no path misses counts. A condition there is settled if it tests a parameter whose argument is settled, or a final semaphore field for null.

**The same mistake elsewhere.** Any variable from before the `acquire` counted as settled, also a parameter that says who is to release. It now counts only if the method has read it on the way to the permit.

**What failed first.** A helper that chooses its semaphore by a `switch` on an enum lost its permits, which four tests of `FailedLockUsersTest` showed. The subject of a branch is now found behind `ordinal()` and behind a constant.

**Test.** `ReleasingFinallysTest.alsoIfTheConditionIsInAHelperOrAParameter`, and five more forms that must still free the permit.

**Cost.** A permit stays taken after a failover if its helper releases in a loop, or by a condition on a field, a constant argument or a string.
