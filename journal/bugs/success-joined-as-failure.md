# A thread that had succeeded was joined as failed while its origin was gone

A model's test found it (`objects/11`).

**How it showed.** A client's thread returned "paid", and the client was paused for 6 s. A timer's `join` got `ExecutionException`, as for a failed thread.

**Cause.** Only the origin knew how its threads had ended, and a joiner answered from the view.

**Fix.** An origin tells two nodes, by one bit, of each thread that ends without failing and whose ID is out (`EndReports`, `Witnesses`). A joiner asks them before it reports a failure.
If one knows the thread, the join throws `RefusedError`, as for a forgotten result. It gives the result again once the process is back.

**Cost.** Two small messages when a named thread ends, and at most one pair every 2 ms. A join's error takes one more round trip, or up to 1 s more if a node is silent. Both messages are of level 2.

**What we did not do.** Calling every outcome unknown once its origin is gone needs no witness. But a thread that dies with its client must give `ExecutionException`, which retries and released programs rely on.
Keeping the results too would take memory without a bound.

**Second fix.** Witnesses keep this in memory, and once they had restarted their silence still passed for a failure. A node now answers "not ended" only if the origin has sent it all its reports, and it has dropped none that could be this one.
An origin briefs its witnesses at its first thread, and keeps each one informed for as long as that is a member. If none can vouch, a join that begins after the origin is gone throws `RefusedError`, and says that the outcome is unknown.

**Its cost.** Two more messages from each process that starts a thread. A thread that did die with its origin is also called unknown once its witnesses are gone, or in a cluster of one node if that node started it.

**Left, as a limit.** A join that is waiting when the origin is lost reports a failure unless a witness knows better, like a call whose answer is lost. So it does for a thread that ends just as its origin is cut off. Below level 2 there are no witnesses.

**Tests.** `SignalsInFaultsTest.aThreadThatHasSucceededIsNotJoinedAsFailedWhileItsOriginIsPaused` and the three after it.
