# An object moved while its task held its lock

Find `tools/01`, by a model's test.

**How it showed.** During a drain a `ReentrantLock` had two holders, and a write was lost.

**Cause.** Only a claimed part gave a task a frame, and a lock has no claim.

**Fix.** A task that is handed a lock of its owner begins in a frame (`HandedParts`).

**Test.** `LeftTasksTest.aRunningTaskThatWasHandedALockKeepsItsObjectInPlace`.

**Cost.** A drain waits for such a task. To hand over a lock that is in no field of the body takes a pass over the state.
