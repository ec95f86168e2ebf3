# One full disk stopped most shards at the next change of voters

Find `storage/02`. A model's test found it.

**How it showed.** With one disk full, a restart or a new node left up to two thirds of the objects unable to save, and `status` said ready.

**Cause.** After a change of voters nothing is saved until each has stored it. A node with a bad disk keeps its lease, so it stayed a voter for ever.

**Fix.** `ConditionWatch` reports a disk that has failed for a second, or finished no commit in ten. Its node hands over and is dropped from the voters, is given nothing, and is named by `status`.

**Test.** `DisksTest.aDiskThatHangsIsNamedAndStopsNoShardWhenTheVotersChange`.

**The first fix failed the find's script.** The other node had already been dropped when the disk was found out. The primary on the bad disk handed over to a voter that could not save alone, got the
shard back, and kept it. It now stays until a newcomer has made a quorum without it, and nobody waits for its disk meanwhile. `twoSoundDisksOfThreeAreEnoughInAnyOrder` tries the orders.

**Cost.** A node whose disk recovers gets its copies afresh. A disk that hangs just as the voters change holds saves up for those ten seconds, so calls fail meanwhile.
