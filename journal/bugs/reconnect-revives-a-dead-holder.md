# A dead holder went on in the next session

Find `clients/10`. A model's test found it.

**How it showed.** A thread was inside a `synchronized` block while its session was closed and another opened. Its next call went through, and overwrote a confirmed deposit.

**Cause.** Each runtime found segments in a thread-local of its own, so the new one made a fresh, living segment. Between the sessions, polls did nothing.

**Fix.** The thread-local starts from the thread's last segment if that is dead and has not left its monitors. Polls find the segment in any runtime. With `history/04` fixed, the lock is also kept meanwhile.

**Test.** `EmbeddedTest.aClosedSessionsThreadsFailCleanUpAndKeepTheirLocksUntilTheyAreOut`.

**Cost.** The last runtime stays in the heap after a close.

**The find's script** wants the deposit confirmed while the old holder is still in its block, which is what `history/04` forbids. The deposit waits instead. Closing the holder's socket under it would satisfy both scripts, but would break the application's connection, so it was not done.
