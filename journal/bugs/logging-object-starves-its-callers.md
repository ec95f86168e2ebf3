# An object that logs starved some of its callers, and they failed

Find `core/01`, by a model's test.

**How it showed.** 16 to 32 threads called an exposed object in a loop, with no fault. Some were "held up for 4 s by a failure".

**Cause.** A thread may run in an exposed object only when all its records are saved. The first to wake after a save wrote again, and the rest waited anew. They woke in the order of a heap's ties, so the same ones lost each time.
A wait for a save is no progress, so the origin failed them.

**Fix.** Waiters for one record wake in the order in which they first began to wait. A head that has seen eight saves go by in one wait stands in a moving queue, which counts as progress.
A strict turnstile was rejected: its first thread may be waiting for a stalled shard of its own, and would hold up all the others.

**Test.** `PlainLoadTest.callersOfAnObjectThatLogsTakeTurns`.

**Cost.** None measured. An exposed object still does one write for each save, and a holder's re-entry waits its turn among the calls without the monitor.
