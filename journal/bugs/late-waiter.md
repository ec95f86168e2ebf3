# A waiter sees its interrupt only after the sender's stalled save

A model found it by tracing a long `weft check`. Its name is `late-waiter`.

**How it shows.** A thread is in `wait()`, in an object that cannot reach the outside. Another releases a write whose backups are paused, and interrupts it 600 ms later.
`interrupt()` returns at once, but `wait()` throws only when the save has ended. In a probe that took 1,198 ms on commit 50fdae06, against 2 ms on af9482b. P3 allows 200 ms.
A sleeper was in time, and so was a waiter that was interrupted as the stall began.

**Cause,** by reading. The target inherits its sender's unsaved records. A waiter takes its monitor again through `Causality.exchangeDeps`, which waits for the records of each shard that is marked as slow.
It probably came with the [fix of `leads/07`](interrupt-shows-a-lost-release.md), which makes those records the target's own at once. The commits between the two were not tried.

**Fix.** [Records travel with the thread](../keep.md), so a stalled record can no longer fail those who take it on. The marking of slow shards is gone, and with it that wait.

**Test.** `LatenessTest.alsoForAWaiterWhoseCodeCannotReachTheOutside`.
