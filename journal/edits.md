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

The code is cold. In one drain a receiving node spent 4.5 s compiling, and 2.6 s working.

## What a drain wasted

The same 30,000 holders, with 300 plans a second, and all eight processes on three cores. Those are full throughout, half of them with compiling, so only the differences count.
The costs are samples of about 4 ms, in one run before and one after. No change was timed by itself.

| what | cost | now |
| --- | --- | --- |
| The report looked at every thread five times a second | 99 samples of the giver's 1,433 | once a second while there are over 1,000 |
| Each view had the receiver look at every loan, twice | 43 of 1,231 | it looks at each pair of shard and borrower |
| A hand-over scanned the heap twice for each shard | 43, all in one pause | once for all shards. The pause was then 20 |
| The splicer looked at every thread each 50 ms, and searched the view's nodes for each | 36, with four nodes | less often while holds move, and it searches once for each view |
| 64 edits were open at a time, of 12 messages in a row | it set the pace | 256, begun 32 in a turn |
| The command joined before it began the drain | its start | the shards move meanwhile |

The drain went from 17.9 to 12.5 s. With the quick compiler alone, which leaves the cores some room, it takes 5.9 s, and the holds' moves 2.7 s of that.
Others' p99 is then 17 ms before, 50 to 60 ms while the holds move, and 460 to 730 ms in the 1.5 s of the hand-overs and the copies. So the moves are not what hurts most.
[That is mostly waiting for cores](moving.md#under-the-peak).

At 4,000 nodes a drain costs each receiver one look at its few kinds of loan for each view. Nothing in a move looks at all members.

## Wrong guesses

- **A tail can be resumed like a stub.** It has no object to run in. All of a visit's tails are finished in one call.
- **A frame that can unwind does.** On a busy machine a callback came before the caller had got to unwind, and ran on top of its stack. Then neither frame could move.
  The simulation cannot show that, since its threads are never preempted there. The caller now unwinds first.
- **Closing an object makes it fall quiet.** Not while a queue waits behind holds that cannot move. `weft check` found that: its drain reached the deadline. Now the queue gives way as a hold ends.
- **Asking what is in the way is cheap.** With 30,000 objects it took a quarter of the drained node's loop.
- **Time in a queue is time spent looking for the object.** Threads that queued again were failed for having searched 3 s.

## What is left

- A frame that calls its own object through a handle was up to 4 in 50,000 threads with random routes, and each made a drain wait for its deadline. It now unwinds, unless the callee is synchronized or inherited.
- A frame in `Weft.within` cannot unwind, since the runtime's code and a lambda are on its stack. Nor can a lambda move that has captured its object or a changeable value.
- A waiter inside a block that runs elsewhere does not move. If it died on its way, its handlers could not get the monitor back.
- `weft stack` does not show the stubs that a keeper has.

## Rules that random faults did not test

The simulation missed eight mutants, in 60 to 250 seeds each. A lap takes a millisecond, so `deaths_meet_edits` holds its messages up, which caught the loss of fencing among all editors.
The other seven each needed one shape of thread and one delay (`EditRaces`). No rule was needless enough to delete.

| without | caught as |
| --- | --- |
| discarding after a lost primary | a lost write: one without the monitor, which a queued thread overwrote from the stale copy |
| the wait for co-waiters | a lost notification |
| waiting for the verdict before a fence | a monitor that is free while it is on offer. That needs a slow load, since the notice of death follows the offer on its link |
| the report to the origin | an origin that watches the drained node for good. Earlier scenarios hid that, since the head moved too and reported anew |
| a dead editor's ending the lap; opening the edit with an adoption; the head's wait for the close | **only a check of the rule itself.** No seed has shown a broken promise without them |
