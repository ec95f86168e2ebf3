# A fork/join wait ran one transaction inside another

Find `atomic/02`, by a model's test.

**How it showed.** Transactions on a parallel stream returned, and their writes were missing.

**Cause.** `join` ran another piece of the outer stream. Its `atomically` passed for an inner one, and was undone with the outer.

**Fix.** Each task and each piece of a stream carries a `Lineage`. `Standing` refuses one that runs in a transaction from which it does not stem. `OwnJoins` keeps `join` and `get` from running such a task, so the find's program is not refused.

**Test.** `WhoseTaskTest.aJoinInATransactionRunsNoOtherTransactionInsideIt`.

**Cost.** Such a join polls, up to 1 ms apart, and its pool may start a spare thread. `invokeAll` can still run a stranger, which is refused.

**What failed.** A holder's own piece was now and then refused. The first guess was a race in `ConcurrentHashMap.isEmpty`, and removing that changed nothing. A piece of `forEach` forks itself and runs twice, and its first run had dropped its entry. The older tie to a failed call had the same gap. Entries now last as long as their pieces.
