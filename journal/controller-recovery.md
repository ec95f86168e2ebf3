# Controllers that come back on old disks

**Problem.** Raft trusts its disk. A voter that returns with an old one can elect a leader that lacks committed entries,
and cannot know. Ratis, SOFAJRaft and MicroRaft all lost writes that way in trials before the build.

## Choice

No Ratis server is ever restarted. Each process opens an empty one with a new ID, and the leader swaps it for
the old voter. If no leader is possible, all controllers compare their logs, and start a new group from the newest.

| option | why not |
| --- | --- |
| reuse the port, unchecked | in the early trials the newcomer was counted as the old voter. Ratis never looks at whom a request names; `RequestFilter` now does, so a port may be fixed |
| a new port for each seat | a firewall needs a narrow range of free ports, which outgoing connections can fill |
| a fixed port by default, derived from the first | it may be closed in an existing cluster's firewall, or be another local cluster's |
| a checkpoint of our own at each epoch | a second flush before every view; Ratis's segments can be read offline instead |
| start the new group from a majority, unasked | the one that is missing may have the only new disk |
| keep members across a new era | the newest log may still be older than their views |

The price: a restart of a majority fails every thread, and nothing is served until all controllers run. Three cold
controllers on a busy machine had all caught up after 3.2 to 6.1 s, JVM start included (21 runs).

## A machine that stays away

After a power cut, a missing machine that had a controller could be left behind only by starting a controller at its address. With three machines that is every case.
So `weft accept-data-loss` now lets a majority start the era. That takes the same risk as the empty controller did: one of the two disks may be old, and the nodes must then remind them.

| option | why not |
| --- | --- |
| a group of only those that answer | three of five would commit on two. A voter that never runs keeps each place instead |
| the next era's number | the absent one may have an uncommitted start of that era, which could later pass for the newest log. The number rises by 100 instead. Two such commands in a row, with the first one's start on only the disk that the second lacks, can still tie |
| go on without the absent nodes in any case | with no leader, the status cannot know which nodes are absent. So the command stops if a quorum of some shard's copies is |

## What went wrong

- **A stalled leader was only made to step down.** A test that blocks its log writer showed two holes. A leader that
  stalls before its first commit was not watched at all. Once it was, it won the next election five times running,
  and the handover took 50 s. Pausing its elections worked, but Ratis's source shows that a paused candidate does not
  stand again when resumed. Now the leader tells a follower to stand at once.
- **One fresh cluster hung with a follower that never caught up.** The logs were lost, and 21 cold starts did not repeat
  it. The likely cause, from Ratis's source, is its composed appends: a request is taken as a duplicate if one with the
  same first index is still being written, even when it is longer. They are off. A seat that stays behind its leader for
  15 s is now replaced, whatever the cause.
- **Snapshots reached a new seat before its log existed**, and failed until retried. Requests are now turned away until
  the group has started.
- **Event loop groups of Ratis's own**, chosen to save threads, wait 2 s to close. gRPC's shared group, set to one thread,
  does not.
