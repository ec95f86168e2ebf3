# `status` said ready while two copies shared a machine

Finds `storage/01` and `operator/01`. A model's test found it.

**How it showed.** After one machine's disks were replaced, the cluster said ready at once. The loss of the next machine then took acknowledged writes, without an error.

**Cause.** Ready counted voters, never machines. Any two disks made a save, and the first backup was the quickest, which is the one beside the primary.

**Fix.** `Health` is the one definition for every report, and counts machines. Where a shard's sound voters are on two machines, a save needs a disk on each.

**Test.** `DisksTest.aSaveIsOnTwoMachinesWhereverTheCopiesAre`, `PlacerTest.itIsNotReadyUntilAMachineThatHasReturnedHasItsCopies`.

**Dropped.** Counting dead voters' machines too: a new primary could not save its term's start, and the planner drops a voter only from a shard that is served. Counting absent machines
up to three for ready: with saves on two machines nothing is lost meanwhile, and a cluster with one machine of three away would never be ready.

**Cost.** With two copies on one machine, saves wait for the third, also while its node is paused. After a machine returns, the cluster is ready only once the copies have moved back.
