# A control plane that does not collapse

## The problem

At f70612c7, 960 nodes collapsed twice and never came back; [the table](full-size.md) has the runs. Three things fed each other.

1. Each busy shard changed its line of the map twice a second, and every member got every line: 100 MB/s at 400 nodes.
2. Leases shared a loop and a connection with that, and with all the work of a recovery. A grant counted only once the member had its whole view.
3. A member without a lease for 4 s gave up its incarnation. Each rejoin was a fence, 24 changed lines and a thousand handshakes, which caused the next lapse.

## Decisions

**Stamps and rates stay in the controllers' copy of the line,** and go out with its next change. The other option kept them in an array beside the entries. That needs
a new snapshot layout, and a salvage must remember to take the stamp in first. Log format 6 has the rule. `ReleasedRulesTest` has a digest of format 5, with its epochs, that 0.6.0's own code computed.

**A second loop, behind the same port.** A second port would have changed every firewall and manifest. A socket cannot be handed from one loop to another, and before the handshake nothing says which kind it is.
So the lease loop has the port, and passes other frames on. It therefore also encrypts the views, which is why their sending is bounded for each turn.

**Two connections, not one.** One would halve the handshakes. But a grant would stand behind a view in TCP, for as long as a slow or lossy path makes that.

**A grant waits for the fence's view, not for a log of fences.** A separate log would have given every listener two kinds of news. Now that a lapse costs no rejoin, waiting for the view of a fence costs only a pause.

**Receipts, not a rate.** A fixed rate of views is too slow for a good network, and fills the controller's memory on a bad one.

**Stuck means 3.7 s without a turn.** That evicts about as soon as silence did, so the 5 s stand. A longer limit would make errors late wherever load excuses the deadline.

## What keeping the incarnation broke

Giving up at 4 s had done five jobs that nobody had written down. The simulation found the first three at once: 12 of 400 seeds.

| it had also | now |
| --- | --- |
| failed a thread that waited for the lease outside any call | the wait itself is limited to 4 s |
| failed the threads of an isolated origin | `CutOff`, by whether the controllers' hosts take packets. By the lease alone, a pause of the controllers would fail every thread in the cluster |
| replaced a connection that had died while idle | the lease's connection prompts a check of the other |
| ended an incarnation that controllers with empty disks never knew | renewals name their era |
| got rid of a node that reaches one of two running controllers | it is stranded, and evicted |

A wrong guess: that a pause of 5 s would now fail no parked thread. In 37 of 40 seeds it failed them at about 4.7 s, since a member without a lease sent no heartbeat. It now does while the controllers' hosts answer.

## Seed 2672

With the first patch for the stamps, that seed had an error after 5 s. The patch only shifted the timing. A heartbeat that a cut link had held for 3 s put a call to rest, as of the time when it left.
The next tick woke the call, since a member of its chain had long been silent. But by then it had inherited the origin's newest blanket, 2.8 s ahead, and its error waited for that. A call now comes to rest only if its members have been heard lately, by the present clock.

## What filled all three loops for 8 s

It was taken for a cost of changing the leader, and it was the cause of the change. With stubs, stopping the leader for 1.6 s raised the others' loops only from 14% to about 35%, and a profile showed nothing new.

On 400 real nodes the log of the loops' load then showed one turn of 0.8 to 2.6 s of CPU on all three main loops at once, twice, exactly 40 s apart. The lease loops were on time, so it was no collection.
A follower had sent as much as one status for each machine. Reading a machine's metrics asks every controller for the status, and that judged every shard twice, in about 20 ms. So the cost was machines times shards.
The followers' beats stopped meanwhile, and the leader handed over because it heard nobody.

| 240 tools ask 960 stubs' controllers at once, one run each | all answered after | main loops | hand-overs |
| --- | --- | --- | --- |
| with only the stamps out of the view | 9.6 s | 79 to 87% busy for 6 s, and over half for 10 | 4 |
| now | 1.1 s | the leader's 8% | 0 |

Tools that ask at about the same time now share one status, and a map's health is worked out once. A leader waits 3 s for followers that are connected but silent.

## What else the real nodes showed

One overloaded machine listed 3,400 stuck threads, and the list changed five times a second. Each change went whole to every member: 13 to 26 MB/s for a minute. Long lists now share 2 MB/s, unless a barrier's end needs them.
A change now carries only the threads that are new in the list.

## With 960 stubs

[Scale](../docs/scale.md#the-controllers) has the last run. An earlier one had 3.7 s, 4.1 s and 7.4 s for its three failovers.

One run on a machine with a load of 85 on 32 cores did not recover from the loss of every lease. The stubs' own process stopped twice for over 6 s, probably to collect, and each time all were evicted again.
That is why blame now comes eight times more slowly when two thirds of a large cluster are silent. On a machine as full, `SwarmTest` once saw 8 epochs in its quiet 12 s. The cause is not known. It now prints the stubs' state if that recurs.

## Smaller views

A change of the whole map took 0.6 to 1 GB from the leader at 960 nodes. Large changes are now written column by column, and compressed. In `PackedDeltasTest`, the loss and return of 960 nodes takes 294 KB for each member in place of 1,204,
and a whole view 114 KB in place of 482. Differences from each line's last state would be smaller still. But they need every controller's view to be the same in each byte, also across releases.

## Not built

- A joiner that is still meeting the others can be a tracker of threads' heads.
- `weft drain` and `weft status --wait` wait for every shard to be fully copied, not only that machine's.
- Every member gets every line of the map. At 4,000 nodes a change of the whole map would still be about 2.5 GB, so views would have to be thinner or be passed on by the nodes.
