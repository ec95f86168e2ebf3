# A view's job on the application's own worker changed the real object

Find `stops/02`, by a model's test.

**How it showed.** The view saw 100, and the real account had 90.

**Cause.** Since the fix of `connect/01`, a copy was a handle on each thread that had not got it as a task.

**Fix.** If the load ran no hook or transient field's initialiser, the copy's lambdas are its own code on any thread while the view runs. Any other use as a handle waits for the view's end, and is refused after 3 s.
To let every lambda in would lose the writes of a listener that a hook has registered.

**Test.** `ScanTest.aCopysJobOnTheApplicationsOwnWorkerChangesTheCopy` and `aJobThatAViewAwaitsNeverChangesTheRealObject`.

**Cost.** Two cases stay open, each with a test that is expected to fail: that refusal, and a queued job that runs after the view, which still reaches the real object.
