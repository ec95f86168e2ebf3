# Two empty disks undid acknowledged writes of other shards

Find `tools3/04`. A model's test found it.

**How it showed.** All six nodes were killed, and two came back on empty disks. Objects in shards that had lost one copy at most went back by a write.

**Cause.** The shards of those two went on from their third copy, which lagged. They then called saved records lost, and other shards undid what had followed those.
Only `accept-data-loss` marked a shard's old terms as unknown.

**Fix.** A primary that finds two empty voters, which could have saved without the third, reports that before it adopts. The map then marks the shard as it does for an accepted loss.
Two empty voters on one machine are no such quorum if the third is on another, and its cuts stay exact.

**Test.** `DisksTest.theLossOfTwoEmptyDisksIsNoted`.

**Dropped.** Waiting for the operator is simpler, but the manual says that such a cluster goes on. Counting old copies as empty would take a copy that merely lags for a lost one,
and keep writes whose cause one lost disk took. So two old disks still go unnoticed, unless the newest copy is older than the last term that was served.

**Cost.** The controllers' log has format 4. Such a recovery takes one more term.

**Since then.** [Records travel with the thread](../keep.md), so no shard undoes a write. The report now has the controllers name the shards that may lack their last writes.
