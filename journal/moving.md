# Moving objects with their threads

In 0.6.0 only an object with no frame in it could move, so a deploy failed every waiting plan. [How it works now](../docs/internals/moving.md).

## What it gains

Four nodes on three busy cores did 1,500 plans a second that waited up to 4 s, beside 5,000 threads that waited three calls deep throughout.
Then `cluster roll` ran with a deadline of 20 s. One run each; the second has [edits](../docs/internals/edits.md) too.

| | roll | plans failed | long waiters failed | p99 meanwhile | p99 before |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 108 s | 8,400 | 5,000 | 1,005 ms | 91 ms |
| now | 51 s | 0 | 0 | 622 ms | 279 ms |

Under `bench peak` with 200,000 objects, three nodes were drained in turn. No plan failed in either run. The times include the command's start.

| plans a second | nodes, cores | a drain took | late interrupts |
| --- | --- | --- | --- |
| 1,000 | 5, on 3 | 3.1 to 3.4 s | 0 |
| 4,000 | 6, on 8 that other work had overloaded | 7.8 to 10.4 s, the last part for the copies | 32 of 20,175 |

Without edits, only a thread whose innermost frame was its only one on the node survived a roll: 20 of 40 in `FleetRollTest`.

## Under the peak

Four cores cannot do 7,700 plans a second. So `bench peak` was changed to leave its first 25,000 or 28,000 plans waiting, and ran at a lower rate with about 29,000 live.
Some plans were answered at once, and gave the latencies. The machine's other cores were full. Each figure is of a node's first drain in a new cluster, in one run, and includes the command's start.

| nodes, plans a second, objects | build | the drain | p99 before, ms | during | failed |
| --- | --- | --- | --- | --- | --- |
| 8, 1,500, 400,000 | before | 10.6 s | 84 | 3,059 | 0 |
| | called objects first | 5.4 s | 69 | 624 | 0 |
| 6, 500, 100,000 | before, after 9 minutes of load | 3.8 s | 27 | 943 | 0 |
| | called objects first, after 1 minute | 3.8 s | 45 | 671 | 0 |
| | the same node again, with the command at a low rank | 2.6 s | 21 | 236 | 0 |
| | the final build, twice, on a fuller machine | 5.5 and 5.0 s | 111, 114 | 1,058, 1,001 | 0 |

**The goal of twice the usual p99 is missed, and 5 s is held only with some room on the cores.** A roll of six nodes with no restarts took 22 s, and failed nothing.
Two nodes that were added left no loan after 22 s, but 42 plans failed: the new nodes were 800 ms behind, and searches for quotes reached their 3 s. Every counter was right.
A call's wait in a lobby had counted as searching. That is mended, but the run has not been repeated.

A trace of each node's events showed where the time went. The changes were timed only together.

| cause | found | now |
| --- | --- | --- |
| Hot objects queued behind 5,500 others, through two rounds of questions | Nothing left for 0.8 s after the hand-overs, and hot facilities stayed for up to 1.5 s | Called objects go first, and a node with the same code is not asked about places |
| The gate held their callers meanwhile | waits of 0.5 s and more | It is only for objects that have failed to leave |
| A task that posts itself runs again in the same turn | All looks were one turn of the loop | They are timers |
| The class cache had never seen a drain | turns of 172 ms in a hand-over | Its trial has one |
| **The loops wait for cores** | They run 25% of the time and wait 50 to 70%, against 12% before | Unchanged |

Packing, editing and adopting cost the giver about 0.5 s of CPU. But all processes compile that code at once, for 4 s in all, and the command's JVM takes 1.4 s.
Each process has a session of its own, so the compilers' low rank does not count against other nodes' loops. What a drain does on free cores has not been measured.

Wrong guesses: the controllers' rounds take about 0.1 s, and the copies did not show. Linking took under 0.1 s of CPU in all.

## Choices

| chosen | over | because |
| --- | --- | --- |
| A stub's operation goes on as an ordinary call | a new operation, or a redirect through the caller | Routing, retries, interrupts and tails came with it. A waiter's visit leaves the old node whole, with no edit. |
| An usher holds the monitor until the waiters are back | placeholders in the wait set | `notify`, time limits and deaths need no new case. |
| The primary is asked whether it has a place | a trial rewinding there | That would have run an edited method from its top. |
| Waiters' variables go in one graph with the state | a path to each part | Two waiters may share a part that the state no longer has. |
| A frame that is not waiting stays, if it has a changeable part | keeping such parts for it on the owner | The owner would have to keep them through later moves and failovers. |
| Closing an object for a moment | the wait that newcomers made out of courtesy | That wait also held up callers of objects that could not leave. |

## An object that is made anew

A stub without the monitor went on in whatever object had its key. `StayingTest` showed that as a wrong answer.

| option | verdict |
| --- | --- |
| A number in each state, or in the stored value's four spare bytes | It needs no protocol. But edits, patches, intents and brief visits all write those bytes, so the main job would pay |
| A table in the primary's memory | A failover loses it, and must then fail every stub of the shard, perhaps an hour later |
| A tombstone for each deletion | It grows with the deletions, for as long as a stub may live |
| **A key beside the object, with the loan's term** | Chosen. Only objects that have left such a stub get one, once. A borrower asks the primary, by an ordinary operation |

A deletion removes the key before anything else, whether or not the deletion is ever written. So one that is undone still fails the stubs.
So does a crash of the primary before the key is saved. A holder's stubs and waiters that are in time need no key, so `bench peak` writes few.

At 4,000 nodes a mark costs what it does at four, since only the object's own shard is involved. It is one record of about 20 bytes and the object's name, saved like any write.
There is at most one for each object, and it stays until that is deleted. A stub's resumption and a deletion each look one key up, or ask the primary if the object is on loan.

## Rolling a fleet

A drain gave each copy to the lightest node, and a node that came back was filled from the heaviest. So a roll scattered the copies.
The figures are of the placer alone, with 100 machines of four nodes and 3,200 shards (`PlacerTest`).

| | turns | most partners of a node | moves of each copy | most primaries, of a mean of 8 |
| --- | --- | --- | --- | --- |
| to the lightest node | 15, since ever more machines share a shard | 41, from 4 | 1.2 | 10 |
| **and back home afterwards** | 11 | as before | 2.3 | 10 |

Leaving the copies on the disk of the machine that restarts would move none. But its shards would have two copies meanwhile, and with an eighth of the fleet away about every second crash would stop some of them.
The way home runs beside the next machines' drains, so it adds no step to a machine's turn.

Only the controllers keep the homes, and no view has them. With 4,000 nodes, 32,000 shards and 428 nodes drained, there were 10,272, which took 95 KB in a snapshot.
A round of planning then took a median of 41 ms, against 19 ms with one node drained. The slowest, on the way home, took 560 ms. That is one run of the placer alone, on busy cores.

A real roll of 400 nodes under the peak did 54 machines in 258 s, and failed about 480 plans. They failed as machines came back.
One such machine had two cores. It compiled, rehearsed a crash and was given all its primaries within seconds, and its nodes stood still for up to 1.2 s.
So primaries now come home one at a time, and the rehearsal waits. The command also marked each node by itself, after a whole status, which took up to 5 s for a machine. It now marks them together.

On paper, 11 turns in 10 minutes leave 54 s for each.

| a turn's step | takes | grows with |
| --- | --- | --- |
| primaries and threads leave | 2 to 3 s, for the 300 threads of one machine in 100 | the machine's threads |
| 96 copies leave, four at a time for each sender | a few seconds at tens of MB a node | the data |
| the command: a stop, a start and the warm-up | about 10 s, and what the operator's tools add | |
| the nodes meet the others | unknown at 400, where 48 do so at once | the cluster |

One thread that cannot move makes its machine wait for the deadline, 60 s, and so the roll would take 11 minutes if each machine had one. That is the bound to watch.
