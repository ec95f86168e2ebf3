# An upgrade from 0.4.0 without one machine keeps writes whose causes are lost (open)

A model's test found it (`upkeep/05`).

**Cause.** `accept-data-loss` marks each shard as salvaged, also if only one copy of three is missing. `Leader.oldCut` then counts each earlier term as whole, so `OldVersions` undoes nothing.

**Ideas, none of them built.**

- Leave the mark out if the absent voters are no quorum. Such an upgrade runs at level 1, whose log must give the same map under 0.5.0, so the placer's rule cannot change there. The mark also keeps fencing tokens from going back.
- Let the first primary use its true cut if it has heard two former voters. A hand-over loses that knowledge, and level 1 has no place to store it.

With either, one old disk beside the missing machine would have acknowledged writes of other shards undone. Today those are kept.

**Test.** `FixturesTest.alsoIfTheUpgradeGoesOnWithoutOneNode`, which is expected to fail.

**Why no rule is exact.** Two disks lack a record that another shard's write followed. In one run it never left the missing machine, so that write was never acknowledged, and must go.
In another it was saved there and on one of the two, which has come back old. That write was acknowledged, and must stay. The disks that are left are the same in both. We keep the write, since a loss is worse.
