# A task saved its whole object for each element

**Finds:** `again4/05` and `again4/07`, by a model's tests. 0.5.0 has neither.

**How it showed.** A task's `removeIf` changed a field and counted a metric in its callback, or its loop built each label in a local `StringBuffer`. 10,000 elements took over 15 s.

**Cause.** The saves before a signal [from a callback](signal-inside-an-update.md) and [by a `StringBuffer`](tasks-signal-by-a-string-buffer.md) had no limit, and each is a pass over the state.

**Fix.** They are rationed as a call's are: 64, and then only while they take under a tenth of the time (`FrameSaves.rationed`).

**Tests.** `SignalsInUpdatesTest.aCallbackThatWritesAndSignalsDoesNotSaveForEachElement` and `norDoesALoopThatWritesAndFillsAScratchBuffer`.

**Still open,** as `task-signals-at-each-step`. Past the ration such a signal goes out before its write is saved, as each did in 0.5.0. `alsoAfterManySuchSaves` is marked.
Nothing tells a metric or a scratch buffer from a signal that somebody waits for, and a save of only what has changed does not exist yet.

**Narrowed.** A `StringBuffer` that has not left its method tells nobody, so it now gets no hook and uses up no saves (`localBuffersDoNotUseUpATasksSaves`, `PrivateLocalsTest`). One that is passed to another method still counts.
A task that skips a save is marked, so that whoever reads the object saves for it (`aReaderSavesForATaskThatHasUsedUpItsSaves`).
At most 10 s of a task's past count, or a worker that had been idle for an hour could save for six minutes. No test covers that.

**Closed** for [all that a task sends](call-signals-before-its-save.md#sends-have-no-ration), `StringBuffer`s too. Counters and I/O are left, under that bug's name.
