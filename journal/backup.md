# Backups and rolling restarts

## A backup is one moment

Reading shard after shard under load gives a state that no crash could leave: a later shard can have a write whose cause
the earlier one lacks. The undo patches in stored values do not help, since a dependency is dropped once it is saved.

| option | why not |
| --- | --- |
| hold back writes for the whole export | a write that waits 4.2 s fails its thread, and an export takes longer |
| copy each table at the cut | doubles a node's memory, and the copying is done under the loop lock |
| copy the data folders | tied to the number of shards, and the copies of one shard differ |

These were weighed, not built. Chosen: each node notes its stamps and holds back writes; once all have, each gives its
stamps again and goes on. If none moved, all shards stood still together. So safety rests on comparing stamps and not on
the hold, which can therefore end by itself after 1 s, whatever became of the command. From the cut on, a write first keeps
the value that it replaces. Without a backup running, a write pays two tests of an empty map.

The command, not the node, undoes void versions. It is a member, so it already has a save tracker that can ask for fates.

## Numbers that outlive a cluster

The first design restored only states. But a state can hold a `LogicalThread`, whose ID is an incarnation and a count, and
a new cluster would give the same IDs to other threads: cancelling an old plan could interrupt a stranger. Fencing tokens
would start low again, too. So a backup records the epoch and the highest term, and a restore first moves the new cluster
above both, by the path that already served controllers with old disks. It costs one eviction of every node.

## Drains returned too early

`weft drain` watched only the controllers' map. An object in use stays on its old node after the shard has left, and a
thread stays where it started, so the command said "can be stopped" while stopping would fail them. Its deadline had the
same blind spot. It now joins as a client and asks the node.

## Checking classes before a roll

Loading refuses a misread, so data was safe without a check, but calls would fail object by object in the middle of a
roll. The check tries every saved object rather than compare classes, because most rules depend on the values. It also
tries the way back, as a drain hands shards from new nodes to old ones: `int` to `long` opens one way only.

A local cluster kept one copy of the application and replaced it in place. A node that runs a folder of classes reads
them as it goes, so it would have mixed two versions. Each version now has its own folder until the roll is over.

## The commands' times, on an early release

One run with 2,000,000 objects (a 252 MB file), on 20 cores of an AMD EPYC that other work kept overloaded. Times include
the command's start.

| command | cluster | time |
| --- | --- | --- |
| `backup` | 4 nodes, 32 shards | 9.9 s |
| `check-app --beside` | the same | 11.8 s |
| `restore` | 3 nodes, 20 shards | 20.0 s |
| the steps for one machine, with a client reading | the same, one node a machine | 20 to 27 s |
