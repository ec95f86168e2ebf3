# `drain` of a dead node returned with two copies

Find `storage/05`. A model's test found it.

**How it showed.** `status` counted 32 shards as fully copied beside "9 lack a copy", and `drain` went by that count.

**Cause.** A shard that has dropped its dead voter is whole with two.

**Fix.** Both go by `Health`.

**Test.** `PlacerTest.aShardThatHasDroppedItsDeadVoterIsNotFullyCopied`.

**Cost.** A drain returns only once the third copies are there. No speed was measured.
