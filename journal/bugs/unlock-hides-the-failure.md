# An `unlock` in a `finally` hides `ThreadFailedError`

Find `record4/02`, by a model's test. It is open, as `unlock-hides-the-failure`.

**How it showed.** An ordinary thread holds a private `Lock` between calls, and fails. The `unlock` in its `finally` then throws `IllegalMonitorStateException` in place of `ThreadFailedError`. Treat both as a failure.

**Cause,** as the tester read it. Once out of the failed call, an ordinary thread goes on under a new ID, which does not hold the lock. The tester proposed that such an `unlock` throw the failure again.

**Fix.** None was tried, since lost writes and wrong answers came first.

**Test.** A case of `PrivateLockFencingTest` is expected to fail.
