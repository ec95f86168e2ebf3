# A stage of `toFuture()` could not change its object

Find `signals/11`, by a model's test.

**How it showed.** `RefusedError`, where a future of the JDK's worked.

**Cause.** A function was wrapped only if the future's class was the JDK's own.

**Fix.** Subclasses of `CompletableFuture` count too.

**Test.** `WhoseTaskTest.aStageOfALogicalThreadsFutureIsItsObjectsTask`.

**Cost.** None known.
