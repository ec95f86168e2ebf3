# A task's write was passed on, and a crash lost it

Finds `chain/07` and `chain/08`, by a model's test.

**How it showed.** A task stored 42 and computed on. A `synchronized` method returned that, or a call posted it to another object, or the task told its call by an interrupt or a `newSetFromMap`. After a kill the field was 0.

**Cause.** Only a reader without the monitor saved for a task, and only at its return. A `LogicalThread`'s interrupt and cancel were no signals, nor was a wrapper of a concurrent collection.

**Fix.** Every reader saves for tasks where it does for [running calls](call-signals-before-its-save.md), and now also before its own signals. The two methods and the wrappers of `Collections` signal.

**Test.** `UnlockedCallsTest.soDoesATasksWriteThatHasBeenPassedOn`.

**Cost.** Not measured. While a task has published and not saved, each hold and each onward call of a reader stops the object for a save.

**Left.** These new saves have the gaps of `call-signals-before-its-save`: they never take a holder's writes along, refuse nobody, and only 16 signals of one reader cause one.
