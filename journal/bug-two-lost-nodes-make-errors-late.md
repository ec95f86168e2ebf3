# With two nodes lost, errors and interrupts come late (open)

Find `audit/02`, by a model's test.

**How it showed.** Calls that had queued for a lock got "it needs shard 6, which cannot be served" up to 10.6 s after the second fault. Interrupts of a moving head took up to 2.9 s after the nodes returned.

**Cause.** Probably this, for the errors: a thread in a lock's queue is not known to need the lost shard until it has the lock and calls. So the queue fails one thread at a time, each with a death, a fence and an undoing.
The test shows that much with 1,500 threads; that it is what the find met is a guess. The interrupts were not traced.

**Fix.** None was tried. Failing a whole queue at once would also fail threads that never call the lost shard.

**Test.** `LatenessTest.aLongQueueForALockFailsInTimeWhenWhatItsHoldersNeedIsLost`, expected to fail. Beside it, `interruptsAreInTimeOnANodeThatSavesALargeState` shows an interrupt that is late behind a large save.
