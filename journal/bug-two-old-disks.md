# Two old disks can undo writes of other shards (open)

What is left of `tools3/04`, a model's find; see `bug-two-empty-disks-undo-other-shards.md`. Its name is `two-old-disks`. It is beyond what the promises assume.

**How it shows.** Two of a shard's copies come back old, and the third lags. The shard goes on from the third, and calls records lost that it had called saved. Other shards
undo what followed those. Only the shard's answer has been reproduced, on simulated nodes.

**Why it is open.** The three disks then look as they do after a crash that came before the save. There the undoing is required, or a write would survive its cause.
Telling the two apart takes a witness of each save on a third machine.

**Test.** `DisksTest.andSoDoesWhatTwoOldDisksTook`, expected to fail.
