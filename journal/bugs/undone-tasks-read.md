# An undone task's read overwrote a later write

Find `leads/06`, found by a model's test.

**How it showed.** A holder's task was in `readNBytes` into an array of the state. The hold was undone, the next holder wrote the array,
and the read then went on and overwrote it.

**Cause.** The undoing trusts the barrier to stop a task, but the JDK fills an array with no barrier, and no interrupt ends that read.

**Fix.** If a thread that the undoing fails is inside the JDK's I/O, the undone fields that it has reached get new objects. A first version
looked only at the hold's tasks, and missed the find's own case: a task that reads a socket has just left its hold. The task is left
with orphans. Waiting for it would keep the object out of service for as long as some server is silent.

**Test.** `TasksWritesTest.aReadThatOutlastsItsHoldDoesNotReachTheState`.

**Cost.** Other threads that have used those fields fail too, as at any replacement.
