# A refused save took the place of a `countDown`

Find `pressure/05`, by a model's test.

**How it showed.** With full memory a holder waited for ever.

**Cause.** The save comes just before the signal, in the `finally` block.

**Fix.** A signal of a task that has lost a write fails those who may wait (`TaskWaiters`).

**Test.** `TaskOutcomesTest.aCallFailsIfItsTasksSaveIsRefusedAndNoFutureSaysSo`.

**Cost.** They fail even if the task catches the refusal and reports it.
