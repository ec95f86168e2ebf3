# A close or a drain freed the lock of a holder that still ran

Finds `history/04` and `clients/08`. A model's test found them.

**How it showed.** After `Session.close` or a drain's deadline, the next holder entered while the old one was still writing. After a close, waiters and started threads could also hang for ever.

**Cause.** Both ended the incarnation, which was all that answered for its threads. A close also stopped the loop that ran them.

**Fix.** A close fails the threads, leaves once they are out, and stops the loop once they have ended; in the background, if that takes long. A process that exits tells the controllers only if its threads are out. A drain's deadline has the node fail its threads, and evicts nobody.

**Test.** `EmbeddedTest.aClosedSessionsThreads…` and `ResizeTest`.

**Cost.** A close can take a second longer. An exit with a stuck thread is noticed as a crash is.

**A wrong turn.** The first version lost sight of a started thread that was fenced and still in its `finally`, and stopped the loop under it.

For a member that is evicted, see `rejoined-process-forgets-its-stuck-threads.md`.
