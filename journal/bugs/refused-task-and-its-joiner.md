# A joined thread's refused write was reported as stored

Find `pressure/03`, by a model's test.

**How it showed.** With full memory a method returned true, and the entry was missing.

**Cause.** The task's last save is refused outside its code, and a thread has no future to take the error.

**Fix.** The call that gave the task out fails before the task ends (`TaskWaiters`).

**Test.** `TaskOutcomesTest.aCallFailsIfItsTasksSaveIsRefusedAndNoFutureSaysSo`.

**Cost.** That call gets `ThreadFailedError` even if it does not wait. If it has left, the calls that are parked in the object get it.
