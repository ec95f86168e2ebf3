# With two nodes lost, errors and interrupts come late (the interrupts are open)

Find `audit/02`, by a model's test.

**How it showed.** Calls that had queued for a lock got "it needs shard 6, which cannot be served" up to 10.6 s after the second fault. Interrupts of a moving head took up to 2.9 s after the nodes returned.

**Cause.** Probably this, for the errors: a thread in a lock's queue is not known to need the lost shard until it has the lock and calls. So the queue fails one thread at a time, each with a death, a fence and an undoing.
The test shows that much with 1,500 threads; that it is what the find met is a guess. The interrupts were not traced.

**A first fix.** The queue stands until its calls are 4 s old, and then moves at the pace of its deaths. Each death waited for four polls of 2 ms in a row, two on the origin and
two on the lock's node. The first poll after news now comes in 0.2 ms. In the simulation a queue of a hundred ends 0.5 s sooner: `queue_with_two_out` was late in 4 of 12 seeds, and is in none.
On real, cold processes that shared four busy cores it showed little: 7.6 ms a thread against 8.8, in one run each. Where that time goes was not found.

**Fix.** Holders no longer wait for such a shard, and a long queue fails together; see [waits that added up](../time-limits.md#waits-that-added-up).

**Open.** The late interrupts are of moving heads, just after a lost node's restart. They probably wait for an owner, and cannot look at their status until they have one.

**Test.** `LatenessTest.aLongQueueForALockFailsInTimeWhenWhatItsHoldersNeedIsLost`. Beside it, `interruptsAreInTimeOnANodeThatSavesALargeState` shows an interrupt that is late behind a large save.
