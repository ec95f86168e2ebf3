# Two old disks lost writes in silence

Find `design/14`, by a model's test.

**How it showed.** Two nodes started on old copies of their folders. Ten seconds of writes were gone, and `weft status` said that all was well.

**Cause.** The controllers knew only a shard's last term, not how far it had saved.

**Fix.** From level 2 on, a primary reports its saved stamp half a second after a save. Copies that end before that stamp are not served until `accept-data-loss`.

**What is left.** The writes of about the last second can still go unnoticed. The disks then equal those after a power cut before those writes, so only a save that waits for the controllers could tell. That was [tried and undone](two-old-disks.md).

**What failed.** With a report after a whole second, `FlushTest.aQuietNodeRunsNothing` failed. I blamed a second report after a trim. In fact each node stores a new epoch a second after it hears of it.

**Changed tests.** Three had pinned that such a shard is served. `DisksTest.theLossOfTwoEmptyDisksIsNoted` and `twoOldDisksTakeOnlyWhatTheThirdCopyLacks` now run without the reports, as for the last second's writes. The simulation's `TWO_OLD_DISKS` has an operator accept the loss, and keeps all its checks. A second reader saw that this could also rescue a shard that waits wrongly, so the operator now acts only if the damaged one is not served.

**Tests.** `TwoFaultsApartTest.twoOldDisksLoseNoWritesInSilence`, `DisksTest.aShardThatLacksWhatItHasReportedWaitsForAnOperator`.

**Cost.** Up to 2.5 more epochs a second while anything is written. A shard that has lost reported writes with two empty disks now waits too, where it went on with a note.
