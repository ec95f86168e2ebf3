# Two old disks lose writes in silence (`design/14`, open)

A model's test found it. Two nodes start on old copies of their folders, and `weft status` says that all is well. The controllers know only a shard's last term, not how far it had saved.

**Attempt.** With [a patch](../attempts/reports-of-progress.patch), a primary reports its saved stamp a second after a save, from level 2 on. Copies that end before that stamp wait for `accept-data-loss`. `TwoFaultsApartTest.twoOldDisksLoseNoWritesInSilence` then passed, in one run. It is not applied, since two tests fail with it:

- `FlushTest.aQuietNodeRunsNothing`: the nodes still run more than 2 s after the last write. The cause is not traced.
- `SimulationTest.twoOldDisksUndoNoWriteOfAnotherShard` reads a shard that is now not served. The scenario probably needs the operator's `accept-data-loss`, and that change needs a second reader.

Its cost is not measured. Under load it should add one or two epochs a second.
