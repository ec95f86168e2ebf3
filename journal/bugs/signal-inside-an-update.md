# A signal from a collection's callback went out before its write was saved

It was suspected from the code, and a model's test showed it.

**How it showed.** A task or a call set a field in the callback of `removeIf` or `replaceAll`, and counted a latch down. Another object heard that, and the saved field was still 0.
A future's stage that such a callback ran completed with its write unsaved. If the callback was a holder's, also a comparator, the stage's write was undone with the hold. `compute` was suspected too, and did save.

**Cause.** A frame put off all its saves during an update, so that it would not save once for each element. Those of the stages that it ran were put off with them.

**Fix.** While the container is whole, a task saves if the barrier has seen a change since its last save, a call tries its usual save, and a stage saves for itself. A stage on a holder's thread always does.

**Tests.** `SignalsInUpdatesTest`. `aTaskThatOnlyGoesOnSignallingDoesNotSaveEachTime` guards the cost.

**Cost.** A task that changes the state and signals in every callback saves more often, [up to a ration](task-signals-at-each-step.md). A stage that changes a holder's field in the middle of that holder's sort is refused.

**Left.** `signal-inside-a-sort`: a list that is being sorted may have lost elements, so it cannot be saved. To save only the other fields would give a state that never existed, and a refusal would hit every log line in a comparator.

**What failed.** We let a task try its save in a sort, for a list that is not in the state. The save was still refused: without a table of the last save, a container that is not found counts as in every field that the frame has used.

**The sort is closed.** We had taken it as given that a list is torn during its sort. Code without the monitor now sorts a copy, and stores the result with no callback in between (`SortHooks`). So its comparator saves as any callback does, and
other threads' saves do not wait for it. That costs two more passes over the list. In any other torn update a signal that can wake a thread is refused (`aSignalFromAnUpdateThatCannotBeSavedIsRefused`).
