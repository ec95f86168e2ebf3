# Timers' keys counted as objects, so a restore was refused

Find `tools5/07`. A model's test found it.

**How it showed.** An object with a timer was deleted. That cluster's backup of no objects was restored, and the next restore was refused with "the cluster has objects".

**Cause.** The fix of `tools4/02` left the tokens' mark out of the count, but not the wake-ups and their flag.

**Fix.** They do not count. A wake-up that finds no timer does nothing.

**Test.** `RestoreTest.aRestoreOfNothingLeavesRoomForAnotherWhoseTokensAreHighEnough`.

**Cost.** Asking whether a shard is empty lists its wake-ups, if it has ever had one. A backup asks that of one shard on each node. No speed was measured.
