# An old disk was served while a lone copy was being copied

Find `storage/09`. A model's test found it.

**How it showed.** While a second node got its copies, the first came back on an older disk, and served it.

**Cause.** The report of how far a lone copy has saved raised the entry's revision, which starts a move again, so it was not sent during one.

**Fix.** That report keeps the revision, and is sent during moves too. An entry has a second epoch, by which the view's deltas go.

**Test.** `DisksTest.aLoneNodeDoesNotServeAnOldDiskWhileItsShardIsBeingCopied`.

**Cost.** The shard map's format changed. No speed was measured.
