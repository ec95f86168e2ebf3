# A write outlived the one before it, under a lock whose node had died

A model suspected it from the code, after [`recovery/01`](idle-lock-forgets-what-it-followed.md). The simulation then showed it in 11 of 12 seeds. It has not been shown on real processes.

**How it showed.** A thread wrote under a lock that it left unchanged, and went on. The written shard could not reach its backups. The lock's node died, and the next holder wrote while the first thread was alive.
Then the first thread's node died. The second write survived without the first.

**Cause.** Such a lock has its set only in memory, and no record that a rescue could bring back. Its new primary began with an empty set.

**Fix.** A node reports a node fence only once the records that were open at it are saved in some log (`FenceSaves`). Those are its own, and those that it owes a closed shard. No shard is cleared before all have reported.

**A wrong guess.** I first argued that nobody could tell: the outcome is that of a holder that dies before its write. But `isAlive` tells that the thread had left its block.

**Not chosen.** A record for each hold would make readers write. Saving all that a node remembers would copy much that is saved already.

**Test.** `SimulationTest.aLockThatFailsOverStillFollowsWhatWasWrittenUnderIt`, and `RescueTest.norUntilTheNodesOwnRecordsAreSaved`. Two tests there expected a report while an owed record was unsaved, and now expect it after the save.

**Cost.** A failover waits for one save on each node that has written lately. If a log is stalled then, it also waits until another has taken the records, which is first tried after 250 ms.
A node that finds no log at all for 10 s reports anyway, since it may need one of the shards that wait for it.
