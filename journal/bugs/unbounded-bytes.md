# Waiting arguments, exceptions and joined results can end a node (open)

What is left of `recheck/02`, a model's find; see `readers-of-one-result-end-a-node.md`. Its name is `unbounded-bytes`.

**How it shows.** 512 threads each have the runtime copy one value of 2 MB, and a node with a heap of 256 MB ends. No saved write is lost.

**Cause.** `ResultRoom` bounds only the results of calls. A call's arguments are taken in before it queues for the monitor, an exception is copied where it is
thrown, and `Origin` starts a thread that copies the result for each joiner.

**Why it is open.** No fix was tried today. An argument that is held back at its sender may belong to the holder that the others wait for, so a bound needs an order that cannot
deadlock. Counting arguments with the results has been tried, and starved small results (`recheck4/05`).

**Tests.** The three of `UnboundedBytesTest`, which are `long` and expected to fail.
