# `accept-data-loss` left out the shards of the surviving primary

Finds `storage/03` and `operator/07`. A model's test found it.

**How it showed.** With one node of three left, the shards that it led counted as served, took no writes, and were not salvaged.

**Cause.** The map calls a shard serving for as long as its primary lives.

**Fix.** A shard without a quorum is not served in `Health`, and is salvaged.

**Test.** `DisksTest.theShardsOfALoneSurvivorAreNotServedUntilTheLossIsAccepted`.

**Cost.** Such a shard is out of service until the loss is accepted. No speed was measured.
