# With two nodes lost, errors and interrupts come late (open)

Find `audit/02`, by a model's test.

**How it showed.** Calls that had queued for a lock got "it needs shard 6, which cannot be served" up to 10.6 s after the second fault. Interrupts of a moving head took up to 2.9 s after the nodes returned.

**Cause.** Probably this, for the errors: a thread in a lock's queue is not known to need the lost shard until it has the lock and calls. So the queue fails one thread at a time, each with a death, a fence and an undoing.
The test shows that much with 1,500 threads; that it is what the find met is a guess. The interrupts were not traced.

**Partly fixed.** The queue stands until its calls are 4 s old, and then moves at the pace of its deaths. Each death waited for four polls of 2 ms in a row, two on the origin and
two on the lock's node. The first poll after news now comes in 0.2 ms. In the simulation a queue of a hundred ends 0.5 s sooner: `queue_with_two_out` was late in 4 of 12 seeds, and is in none.
On real, cold processes that shared four busy cores it showed little: 7.6 ms a thread against 8.8, in one run each. Where that time goes was not found.

**No fix for a long queue.** A thread in the queue has met no fault yet, and only its own code can tell whether it will call the lost shard. That code needs the lock, so the
threads take turns, for as long as it makes them. Failing the whole queue would also fail those that never call the shard, and queueing must fail nobody.

**Test.** `LatenessTest.aLongQueueForALockFailsInTimeWhenWhatItsHoldersNeedIsLost`, expected to fail. Beside it, `interruptsAreInTimeOnANodeThatSavesALargeState` shows an interrupt that is late behind a large save.
