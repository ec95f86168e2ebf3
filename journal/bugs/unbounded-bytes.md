# Waiting arguments, exceptions and joined results ended a node

What was left of `recheck/02`, a model's find; see `readers-of-one-result-end-a-node.md`. Its name was `unbounded-bytes`.

**How it showed.** 512 threads each had the runtime copy one value of 2 MB, and a node with a heap of 256 MB ended. No saved write was lost.

**Cause.** `ResultRoom` bounded only the results of calls. A call's arguments were taken in before it queued for the monitor, an exception was copied where it was
thrown, and `Origin` started a thread that copied the result for each joiner.

**Fix.** Exceptions wait as results do, and joined results wait for their lane. Arguments wait at their caller, and an owner refuses what it has no room for; see [the budget](../memory-budget.md#arguments).

**Tests.** `UnboundedBytesTest` and `ArgumentRoomTest`.
