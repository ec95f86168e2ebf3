# Another thread's stage was undone with a hold or a transaction

Find `design/07`, by a model's test.

**How it showed.** A stage's future gave its result, and its write was gone.

**Cause.** The stage ran on the thread that completed the future, and so joined its hold or transaction.

**Fix.** `Standing` refuses it every object in a transaction, and dooms that. The holder's frame is hidden meanwhile, or the stage would reach the fields with no call.

**Test.** `WhoseTaskTest.onlyATransactionsOwnStageIsPartOfIt`.

**Cost.** A stage that was attached before the transaction is refused too, even if it only reads. Each hand-over and each run looks its thread up.

**What failed.** The same refusal in a plain hold dropped every `thenAccept(this::add)` that is completed under the monitor (finds `undone/04`, `undone/05`). That was worse than the bug, so it was taken out. Refusals also hit a worker's queued jobs (`undone/01`), which is still so in a transaction, and all runs of one `Runnable` (`undone/02`), which now go by turns. A wait on a latch that ran no job hung that find, probably since all workers queued for the monitor.

**In a plain hold.** There the stage runs, in frames of its own, and saves by the rule for writes without the monitor: its own fields, or the whole object if the holder has marked one of them.
Both promises cannot hold then, since the stage builds on the holder's write and has told of its own, so the acknowledged write is kept. The tests are `WhoseTaskTest.itsWritesStayIfThatHoldIsUndone`, the five after it, and
`TasksWritesTest.aCompletedStageFromBeforeTheHoldIsNotUndoneWithIt`. Each such stage that writes costs a save under the monitor, which was not measured. Until a roll from 0.5.0 has ended, only a stage on the object's own node saves.

A tester then found (`latch/02`, `03`) that a stage in a holder's sort was refused, and that a future in a transient field made every stage save the whole hold. The first is left to the hold again. For the second, the barrier says what the holder has changed. `SavesBeforeSignalsTest` checks the second.
