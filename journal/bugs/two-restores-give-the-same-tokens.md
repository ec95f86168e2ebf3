# Two restores of an old backup gave the same fencing tokens

Find `recheck/12`. A model's test found it.

**How it showed.** One backup of 0.2.0 was restored twice within three minutes, and both clusters gave out the same tokens.

**Cause.** A token was a term and a count of 40 bits. That leaves 8 million terms for all time, so a restore could allow only 20 an hour for a backup of a year.

**Fix.** A restore writes a mark into each shard: the same allowance, but with its fraction. A primary that finds a mark saves one that is 2^28 higher, and gives out the numbers between.
So a change of a primary takes a 4,096th of what it did. The terms still begin above the mark, so going back to them is always safe. That happens after an accepted loss, which may bring back an old mark.

**Tests.** `RestoreTest.aSecondRestoreOfAnOldBackupGivesHigherTokensThoughTheFirstHasChangedItsPrimaries`, and `AgeTest`. The earlier test asked for a higher term, which the fix does not need.

**Dropped.** Adding the fraction to each token covers no change of a primary. Waiting for the next term takes minutes. Narrower terms without a saved mark overflow in days on a hot shard.
A mark in the shard map would be lost with the controllers' disks, which the nodes otherwise make up for.

**Limits.** Two restores still differ only in the wall clock, so that must not go back between them. `docs/upgrades-and-backups.md` gives the rate of changes that is allowed for.

**Cost.** A new stored key. In a restored cluster, a term's first token waits for one save. An object on loan has 134 million tokens, and its next holder then fails. Other clusters are as they were.
