# `accept-data-loss` overwrote a complete copy with an empty one

Find `storage/07`. A model's test found it.

**How it showed.** One node stopped with its disk unharmed, and the other two then lost theirs. The shards started empty, and were copied over the first node's.

**Cause.** A node that is away is dropped from the voters, and a salvage compared only voters.

**Fix.** While a shard is recovering, each node that has kept a copy reports its stamp, and the map remembers the newest. A salvage makes that node a voter, so recovery compares it too. A fourth voter is dropped afterwards.

**Test.** `DisksTest.anAcceptedLossGoesOnFromTheCopyOfAFormerVoter`.

**Cost.** The shard map has format 3.
