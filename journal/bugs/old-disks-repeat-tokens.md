# Old disks made a restored shard repeat its fencing tokens

Found by reading. It takes two bad disks, which is beyond what the promises assume.

**Cause.** A restored shard saves a mark, and gives out the tokens below it. If two disks went back to the term's start and the third lagged, nothing showed that the mark was lost,
and the next primary gave out the same numbers. Two empty disks were always noticed. But the shard then left its old mark in place, and used it again if the controllers forgot the loss.

**Fix.** The primary reports the mark's stamp to the map, and gives out no token until the map has it. A log that lacks that stamp waits for an operator. After an accepted loss
the mark itself is raised to the term. Clusters that were never restored have no mark.

**Test.** `SimulationTest.oldDisksRepeatNoFencingTokenOfARestoredShard`. The controllers' forgetting has no test.

**Dropped.** Waiting for all three copies stalls on one slow backup, and does nothing for a shard with two. Skipping a block for each term misses a term that reserved several.
