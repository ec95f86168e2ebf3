# `failAfter` undid an `@Atomic` method

Found by a model's test.

**How it showed.** A charge that is not safe to repeat was made once under `failAfter` and a `Retry`, so its test passed.

**Cause.** The failure came when the call had returned, which is before its transaction commits.

**Fix.** `PlannedFailures` puts it off until the method's own transaction has ended. Inside a larger transaction it comes at once as before, since tests use that to see an undoing.

**Test.** `TestSessionsTest.failAfterLetsAnAtomicMethodCommit`.

**Cost.** None on a cluster.
