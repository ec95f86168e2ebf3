# An `unlock` in a `finally` hides `ThreadFailedError`

Find `record4/02`, by a model's test.

**How it showed.** An ordinary thread holds a private `Lock` between calls, and fails. The `unlock` in its `finally` then throws `IllegalMonitorStateException` in place of `ThreadFailedError`. Treat both as a failure.

**Cause,** as the tester read it. Once out of the failed call, an ordinary thread goes on under a new ID, which does not hold the lock. The tester proposed that such an `unlock` throw the failure again.

**Fix.** The thread [stays dead in its clean-up](clean-up-beside-the-next-holder.md), so the `unlock` throws the failure.

**Test.** `PrivateLockFencingTest.anUnlockInAFinallyDoesNotHideThatItsThreadHasFailed`.
