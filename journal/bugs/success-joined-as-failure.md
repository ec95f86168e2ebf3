# A thread that had succeeded was joined as failed while its origin was gone

A model's test found it (`objects/11`).

**How it showed.** A client's thread returned "paid", and the client was paused for 6 s. A timer's `join` got `ExecutionException`, as for a failed thread.

**Cause.** Only the origin knew how its threads had ended, and a joiner answered from the view.

**Fix.** An origin tells two nodes, by one bit, of each thread that ends without failing and whose ID is out (`EndReports`, `Witnesses`). A joiner asks them before it reports a failure.
If one knows the thread, the join throws `RefusedError`, as for a forgotten result. It gives the result again once the process is back.

**Cost.** Two small messages when a named thread ends, and at most one pair every 2 ms. A join's error takes one more round trip, or up to 1 s more if a node is silent. Both messages are of level 2.

**What we did not do.** Calling every outcome unknown once its origin is gone needs no witness. But a thread that dies with its client must give `ExecutionException`, which retries and released programs rely on.
Keeping the results too would take memory without a bound.

**Left.** Witnesses keep this in memory, and only a living origin tells new ones. A thread that ends just as its origin is cut off passes for failed too, like a call whose answer is lost.

**Tests.** `SignalsInFaultsTest.aThreadThatHasSucceededIsNotJoinedAsFailedWhileItsOriginIsPaused` and the two after it, of which the last is expected to fail.
