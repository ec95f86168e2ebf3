# A sound node was refused after `accept-data-loss`

A model's test found it (`mixed/01`), in the fix of [`two-histories`](two-histories.md). No release has it.

**How it showed.** The loss was accepted just as the last running node died. A node that then came back with the only copy was refused as one of another history, and told to empty its folder.

**Cause.** Accepting a loss sets a shard's settled term to zero. I had assumed that this number never falls within one history.

**Fix.** Until such a shard is served again, its settled term and its new voters prove no fork.

**Test.** `PlacerTest.aNodeOfTheSameHistoryIsLetInWhileASalvagedShardIsNotServedYet`.
