# Cancelling deeply nested forks ended the node

A model's test found it (`signals/15`).

**How it showed.** Each of 2,000 children had forked the next. At the plan's cancel the node logged `StackOverflowError`, and halted.

**Cause.** A child in the same process was cancelled by a direct call, which cancelled its own children in the same way. Deadlines, a parent's end and the backend without a cluster took that path too.

**Fix.** The outermost cancel works the others off from a queue (`Signals.sendInTurn`). All those paths lead through it. It costs a small queue for each child that is cancelled.

**Test.** `CancelsTest.cancellingDeeplyNestedForksHarmsNobodyElse`.
