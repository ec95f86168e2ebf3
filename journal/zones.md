# Zones

## The problem

Losing three nodes of nine left up to 22% of objects unserved. Copies were kept apart by machine only, and any two machines made a save.
[The design for saves](keep.md) had said what *saved* must mean with zones, also for a record that is a guest. This page is about the rest.

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| when a cluster goes by zones | Once three count, and no node without one is a member or has a copy | As soon as three are known, with each other machine as a zone of its own. Its copies would move twice, and a save could be in one real zone while it seemed to be in two |
| whether that is stored | No, it follows from the nodes. A node with no zone is refused from then on, so it cannot flip back | A flag needs a command to clear it after a drain, and can disagree with the nodes |
| which shards need two zones for a save | Those whose voters are in two, up or not. The planner never takes a shard back to one | All of them at once. A shard with three voters in one zone would stop saving when the last machine got its zone |
| a third copy while one of three zones is away | It is made, on a third machine, as when one of three machines is away | Two copies until the zone is back saves the memory and two moves. But any node's restart would then stop its shards |
| two zones | They change nothing | Saves across both would stop the cluster when either is lost, and stop a shard for a copy's time when its lone machine is |
| who is refused for a majority of controllers in one zone | The controller that has just started, or else the nodes of the third zone | Refusing it always would forbid labels on a cluster of one or two zones. The joining node's command has the controllers' zone in it, since three zones can join in one log entry |
| a node that comes back in another zone | It is taken, and its copies move | Refusing it while it has copies would make a renaming after a full stop impossible |
| an accepted loss with one zone left | Shards stay unserved until the lost zones are drained | Going on in one zone would be a save that makes do with one, and nobody would have asked for that |

## What needed care

- **Dropping a dead voter could leave two in one zone.** The planner dropped it whenever two sound voters were left. It now needs them in two zones, and otherwise adds a copy first.
- **The newcomer must be apart from the sound voters,** not from all that are kept. A primary with a failed disk is kept, and counting its zone would add one useless copy after another.
- **Ready was not enough for "survives a zone".** Right after the move, a write can still be saved only as a guest in a log that was in one zone. The claims that make the horizon say when that is over.

## Checked

The scenario `zones_lost_in_turn` loses a zone, lets the third copies crowd into the other two, stalls one zone's disks and wipes the other's. It catches a save by two machines of one zone at seed 0.

`weft check --root --zones 3 --nodes 6 --rate 300 --live 300` ran twice, with 14 and 27 faults on 8 and 6 cores. Nothing was lost or wrong, and each run failed for one late interrupt during a recovery, at 438 and 238 ms.
In the second, the last probe that failed had begun 2.8 s after its zone's loss. The first judged no outage: its load began 40 s late, and the judge then passed over a loss that came within 5 s of an earlier fault's end.

A rolling update of three zones by `deploy/kubernetes.yaml`'s command lines, as plain processes, failed none of 2,125 transactions.
