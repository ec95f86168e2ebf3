# A failed call's task overwrote the retry

Find `design/08`, by a model's test.

**How it showed.** A client got its error and set 2. The task then set 1.

**Cause.** Only the steps of streams were judged with their call.

**Fix.** Its tasks are too (`FrameTasks.originOf`, `LateChanges`). They go on, but a change to a field that another thread has changed since fails the object over.

**Test.** `LeftTasksTest.aFailedCallsTaskDoesNotOverwriteALaterWriteToItsObject`.

**Cost.** A harmless increment fails it over too. The object goes on noting changes while it is in the heap.

**Not changed.** A write through a handle, as to another object, is not judged: `norOneToAnotherObject` shows it. To refuse those would stop a failed call's clean-up.
