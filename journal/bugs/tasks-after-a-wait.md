# After a wait in a method, a block's tasks left the hold

Find `core/03`, found by a model's test.

**How it showed.** A client's `synchronized` block ran a task, called a method that waits, wrote, ran another task, and failed. Its writes stayed.

**Cause.** The wait gave the hold a new fencing token. The client went on naming the old one, so the second task was an ordinary call.

**Fix.** A block asks for the token again if it has made any call since it last asked.

**Test.** `TasksWritesTest.aBlocksStreamsAreUndoneAlsoAfterAWaitInAMethod`.

**Cost.** A round trip for each task that follows a call.
