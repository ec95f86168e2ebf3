# Moving holds, and splicing a node out of its threads

A plan that holds its shipment's lock across a long call kept the shipment on its node. So a deploy waited for its deadline, and then failed the plan.
[The design](../docs/internals/edits.md) moves the hold with the object, and hands what is left on the node to the caller.

## The options

| option | why not |
| --- | --- |
| Unwind the whole thread by ordinary returns, and send it out again | It needs no edits. But it cannot move the hold of a head that sleeps, or that runs in a client |
| Give the drained node's segment to another node | That node may have a segment of the thread already, and two stacks would have to be merged |
| Three laps: warn all, change in the order of the chain, and close | The first plan. Each member needed rules for a death under half a change, and a thread took 20 to 30 messages |
| **Two laps, and a death in between is fenced among all editors** | Chosen. It costs a message between each pair, but only if the thread dies during its edit. The order of a lap no longer matters, and a hold and a splice share about 12 messages |

## Figures

Four nodes and a client share 8 cores, with 1,000 short plans a second. One node has the shipments of 30,000 waiting plans, each with its lock held. It has never been drained before.

| | goal | found |
| --- | --- | --- |
| `weft drain`, of which the tool's start takes 1 s | under 5 s | 5.4, 6.0 and 8.4 s. With 100 holders it takes 2.1 s |
| threads that fail | none | none in those three runs. Four more, three of them on a full machine, each waited out the deadline for one or two frames that had not unwound; see below |
| others' p99 in the first second | twice the usual 5 to 11 ms | 250 to 510 ms in three runs. With 100 holders it is 116 ms |
| others' p99 from the third second on | the same | 13 to 20 ms |
| a roll of four nodes, with 5,000 long waiters and 3,000 live plans | no thread fails | none, in one run of 41 s |
| loans 20 s after a fifth node has joined, with 16,000 holders | none | none, in one run; 2,888 holds moved |

The code is cold. In one drain a receiving node spent 4.5 s compiling, and 2.6 s working. The giver hands all its shards over in one view, and scans its objects twice for each.
A rehearsal of a drain, and one shard at a time, are the next things to try.

## Wrong guesses

- **A tail can be resumed like a stub.** It has no object to run in. All of a visit's tails are finished in one call.
- **A frame that can unwind does.** On a busy machine a callback came before the caller had got to unwind, and ran on top of its stack. Then neither frame could move.
  The simulation cannot show that, since its threads are never preempted there. The caller now unwinds first.
- **Closing an object makes it fall quiet.** Not while a queue waits behind holds that cannot move. `weft check` found that: its drain reached the deadline. Now the queue gives way as a hold ends.
- **Asking what is in the way is cheap.** With 30,000 objects it took a quarter of the drained node's loop.
- **Time in a queue is time spent looking for the object.** Threads that queued again were failed for having searched 3 s.

## What is left

- A frame that calls its own object through a handle cannot unwind, and a drain fails its thread at the deadline. With random routes over 50,000 objects that is up to 4 in 50,000 threads.
- A waiter inside a block that runs elsewhere does not move. If it died on its way, its handlers could not get the monitor back.
- `weft stack` does not show the stubs that a keeper has.
- The simulation catches six mutants of these rules. It missed eight more, in 60 to 250 seeds each, so these rules rest on argument: fencing among all editors, a dead editor's ending the lap,
  opening the edit with an adoption, waiting for the verdict before a fence, discarding after a lost primary, the head's wait for the close, the wait for co-waiters, and the report to the origin.
