# A `finally` around a failed hold was undone, so a flag stayed set

Find `design/11`, by a model's test.

**How it showed.** A method set `busy`, took the monitor, and cleared `busy` in a `finally`. Its client died in the block, and every later call answered "busy".

**Cause.** A dead thread releases nothing, so the handler wrote as part of the hold.

**Fix.** `HandlersWrites` notes the fields that the call had changed before the block, and that are still as saved when it leaves that. The undoer saves the handlers' changes to those before it undoes the rest.

**Test.** `ObjectFailoverTest.aFinallyAroundAFailedHoldStillCountsDown`.

**Cost.** Eight bytes in each frame. A handler that puts a value of the hold into such a field keeps that value, though the hold is undone.

**Left.** A field that the hold has changed too, since no state has only the handler's step. One that another thread has changed since the failure, since the handler may have overwritten an acknowledged write.
