# A restore of an empty backup blocked the next one

Find `tools4/02`. A model's test found it. No release had it.

**How it showed.** The next restore was refused with "the cluster has objects", though it had none.

**Cause.** A restore leaves a mark for fencing tokens in each shard, and that counted as an object.

**Fix.** It does not count. A later restore raises the mark, and never lowers it.

**Test.** `RestoreTest.aRestoreOfNothingLeavesRoomForAnotherWhoseTokensAreHighEnough`.

**Cost.** None is known.
