# A thread's handle said "failed" in the client's next session

**Find:** `earlier-sessions-thread` (`embed/13`), by a model's test.

**How it showed.** A client kept the handle of a thread that had begun on a node, closed its session and connected again. `toFuture()` gave `ThreadFailedError`, though the thread went on and succeeded.

**Cause.** `ThreadHandle` kept the `ObjectSpace` that had made it, and that one's calls all fail once it is closed.

**Fix.** Once its own session is closed, a handle uses the present one, as a shared object's handle does. The handle that `Weft.start` gave stays with its session, since its thread has ended with that.

**Test.** `PlainClientsTest.aThreadsHandleWorksInTheNextSession`.
