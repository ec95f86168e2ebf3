# A saved value depended on another shard for ever

Find `storage/06`. A model's test found it.

**How it showed.** Objects could not be read while another shard was out, and lost an acknowledged write when that shard's loss was accepted.

**Cause.** A value keeps the dependencies that were open at its release until its next write. A salvaged shard has no cuts, so it called every old record lost.

**Fix.** After a salvage, all records of earlier terms count as saved. `VersionSweep` writes values again without their versions once those are decided, also values that 0.2.0 stored.

**Test.** `OldVersionsTest.whatAnAcceptedLossTookMakesNoVersionOfAnotherShardVoid`, `LostDisksTest.aWriteThatFollowedAnotherShardsIsServedWhileThatShardIsNot`.

**Two promises that cannot both hold.** After an accepted loss nobody knows which of the lost records were saved. Calling them lost undoes acknowledged writes; calling them saved may keep a write
whose cause is gone. The acknowledged write is kept.

**Dropped.** A stored list of other shards' saved stamps in each shard, or in the map: it grows with the square of the shards, and old terms never leave it. A second write after each release would double the records.

**Cost.** The sweep takes at most about 3% of a node's loop, and its writes reach the backups too. Until it has come round, which takes longer under load, an object that is opened on a node that has
not heard the fate still waits for the other shard.

**Since then.** [Records travel with the thread](../keep.md), so no value depends on another shard, and the sweep is gone. The rule for a salvage still decides the versions that earlier releases stored.
