# A task told of its write by a StringBuffer, and had not saved it

A tester had seen it once, and a model's test now shows it each time.

**How it showed.** A task set a field, appended to a `StringBuffer` from a static, and spun. Another object read the text, and the saved field was still 0.

**Cause.** The weaver looked for concurrent classes only in `java.util`. A call through `Appendable` did save.

**Fix.** A change to a `StringBuffer` is a task's signal. Libraries use them as scratch, so it saves only if the task has changed something since its last save.

**Test.** `SignalsInUpdatesTest.aTaskSavesBeforeItAppendsToAStringBuffer`.

**Cost.** A task that changes the state and fills such a buffer in turn saves more often, [up to a ration](task-signals-at-each-step.md).

**Left.** A call's append is no signal, or scratch buffers would use up its 16 saves. That is part of `call-signals-before-its-save`.
