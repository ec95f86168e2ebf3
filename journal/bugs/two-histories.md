# One history overwrote another (narrowed)

A model found it by reading the limits, in "Every witness has an old disk". It is beyond what the promises assume.

**How it showed.** The controllers and a node go back to old disks, and serve again. A node with the lost history joins while nothing is served. The map takes its voters, and what was served since is overwritten.

**Cause.** The map could not tell that it had served after going back. By its numbers it had only forgotten something, and then the node's word is right.

**Fix.** From level 2 on, a primary reports the controllers' time of day when its term begins. The map and the nodes keep it. A node with higher numbers and an earlier time is refused, and so is one with lower numbers and a later time.

**What is left.** Once the served history has passed the lost one in all its numbers, the node looks like any that has been away, and its copies are replaced. To tell, the map would need every time at which each shard has begun a term.

**Ideas that I dropped.** A random number for each leadership needs a list of them in every view. Terms that follow the clock do not fit their 24 bits at a useful grain.

**Tests.** `PlacerTest.aNodeWithAForgottenHistoryIsRefusedWhileNothingIsServed`, and `LostDisksTest.oldControllersAndAnOldNodeServeTheirStateButRefuseALaterNodeAndSpareItsData` on real processes. `PlacerTest.aNodeIsRefusedThoughTheClusterHasOutrunItsForgottenHistory` shows what is left.

**Cost.** Version 5 of the shard map and version 2 of a node's history, with six more bytes for each shard.
