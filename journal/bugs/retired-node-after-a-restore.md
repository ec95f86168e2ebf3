# A retired node stopped a restored cluster (`tools/09`)

A model's test found it. After a restore and a full stop, a retired machine started on its old disk with the others, and no shard was served.

**Cause.** `Placer.forkedShards` compared histories only for shards in service. So the node got in, and its old voters replaced the restored ones.

**Fix.** It also compares them if the shard has been served in a later term than the node remembers. A restore raises the terms by 4,096, so such a node is refused, and keeps its data.

**Test.** `PlacerTest.aNodeFromBeforeARestoreIsRefusedWhileNothingIsServed`. The find's own script has not been run again.

After old disks the terms of two histories overlap, so counters cannot tell them apart. [`two-histories`](two-histories.md) has that.
