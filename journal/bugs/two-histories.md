# One history overwrote another

A model found it by reading the limits, in "Every witness has an old disk". It is beyond what the promises assume.

**How it showed.** The controllers and a node go back to old disks, and serve again. A node with the lost history joins while nothing is served. The map takes its voters, and what was served since is overwritten.

**Cause.** The map could not tell that it had served after going back. By its numbers it had only forgotten something, and then the node's word is right.

**Fix.** From level 2 on, a primary reports the controllers' time of day when its term begins. The map and the nodes keep it. A node with higher numbers and an earlier time is refused, and so is one with lower numbers and a later time.

**That was not enough.** Once the served history had passed the lost one in all its numbers, the node looked like any that had been away, and its copies were replaced.

**Second fix.** Controllers can go back only between two eras. So they keep one gap for each era: from the last time of a term that they knew, to the first that they began (`Gaps`).
No node of this history can have a time in a gap. One that has is refused, if the shard has been served since and no other node had told of that term in time.

**What it cannot see.** A lost history in which none of the node's shards began a term, as after copies of running disks. Its writes look like an unsaved tail, which is [a limit](../../docs/limits.md#every-witness-has-an-old-disk).

**Ideas that I dropped.** A random number for each leadership needs a list of them in every view. Terms that follow the clock do not fit their 24 bits at a useful grain.
The time at which each node left would be smaller still, but misses a node that has run on its old disk, and then gets its newer one back.

**Tests.** `PlacerTest.aNodeWithAForgottenHistoryIsRefusedWhileNothingIsServed`, and `LostDisksTest.oldControllersAndAnOldNodeServeTheirStateButRefuseALaterNodeAndSpareItsData` on real processes. For the second fix, `PlacerTest.aNodeIsRefusedThoughTheClusterHasOutrunItsForgottenHistory` and `LostDisksTest.alsoOnceTheyHaveRestartedMoreOftenThanInTheLostHistory`.
Two older tests gave a node "of the same history" a time at which their map had begun no term. Their map now begins that term, and their assertions are as they were.

**Cost.** Version 5 of the shard map and version 2 of a node's history, with six more bytes for each shard. The controllers' state grows by 13 bytes for each era.
