# A task that was queued during a move relied on the old body

Finds `tools/02` and `tools/03`, by a model's test.

**How it showed.** It locked a lock that excluded nobody, or billed a stale copy of an order.

**Cause.** A task that could not enter the dropped body ran on with no frame, and its calls reached the new one.

**Fix.** Its first use of the object is refused, and so is any under an old lock. So is a wait, if it was handed a latch or the like.

**Test.** `LeftTasksTest.aQueuedTaskIsRefusedIfWhatItWasHandedHasBeenLeftBehind`.

**Cost.** It is refused even if it only reads a constant of the part.

**Not changed.** The finds proposed to fail the task before it runs, which would skip its handlers. A task that catches the refusal can pass the stale part on after all.
