# Unsaved records travel with the thread

The protocol was modelled first, and then built by [a plan](keep-plan.md). "Today" below is the design that it replaced, which 0.4.0 has.
[As built](#as-built) has the first figures from the product. All others are from models.

## The problem

On 400 nodes a plan of `peak` waits for a backup at each of its nine saves. On one machine, leaving out dependencies, notices and stored undo
patches saved a fifth of its CPU. Both costs have one cause: a write can be stored without a write that it followed, so somebody must find that out and undo it.
That also gives the bug `two-old-disks`.

So let a thread carry the unsaved records themselves, and let each write log those that it follows. Then no release is ever undone, and nobody is told or asked
about a save. Earlier work of this kind is causal message logging, CURP and COCO.

## Words

| word | means |
| --- | --- |
| record | a change to one key, with the stamp that its shard's log gave it. That log is its *home* |
| guest | a record that a log stores without applying it |
| saved | some log has saved it, at home or as a guest |
| open | not known here to be saved |
| set | the open records that a thread or an object has made, seen or followed |
| round | the view's epoch, and then a count that grants raise four times a second. On one node it never falls |
| node fence | an epoch that evicts a node or breaks off a shard's service. A client's eviction and `weft kill` are none |
| closed | of a shard: its service was broken off, and the controllers have not yet *cleared* it |
| read | of a log: its primary has saved its term's start, and has taken note of the guests in it |

## The protocol

1. **Carry.** Threads and objects exchange sets wherever they exchange `Deps` today. Calls, returns and interrupts carry them. A key keeps its set until its
   last record is saved at home, even if its object has left the heap or is deleted. Nothing is taken from an evicted sender.
2. **Keep.** A write appends the records of its set that the log lacks, and after them its own.
3. **Expose.** Before a thread is exposed, or goes to a client, its node appends the set to any log that it has read, and awaits the save. If it has none, or that one is slow,
   it sends `Keep(set)` to another log's primary, which answers once it is saved. **A client never holds a record.** It drops an interrupt that has any as it arrives, and the sender repeats that
   one after its save, as today.
4. **Bound.** A thread whose set is too large saves it by rule 3 before it goes on; see [the bounds](#the-bounds). Safety does not depend on this.
5. **Remember.** A node remembers each record that it has written, received or found in a log, until the *horizon* passes it or its home is known to have saved it.
   Each record bears its round. In its renewals, the primary of an open shard *claims* the round below which that shard's records are saved at home.
   Grants bring the horizon: a round, and the shards whose claims are below it. Logs then drop those guests too.
   **A node uses a horizon only once it has the views of all the claims behind it.**
6. **Rescue.** At each node fence, and on reading a log, a node looks for the records of closed shards that it remembers. It *owes* each shard those, with their open
   ancestors, until that shard's log has answered its `Keep`. It reports, as of one moment, the newest node fence that it has dealt with, the shards that it owes, and the logs that it has read.
7. **Clear.** The controllers clear a shard when every node has reported the newest node fence, none owes it anything, and the reports show its own log and every other as read in its present generation.
   They skip another log that was last broken off at or before the epoch of the shard's last claim.
8. **Open.** The primary takes its own shard's guests that are above both the true cut of their term and the log's *mark*. In one entry it applies them in the order of their stamps, and raises
   the mark to its term's start. It saves that, and serves. It skips a record whose predecessor is missing, which needs two bad disks. A successor does the same unless its giver had opened.
9. **Loans.** A borrower sends its object's whole value and set to the primary, which writes by rule 2. The answer has the key's new set, or is sent after the save and has none.
   A thread waits for that answer before it takes anything out of the object, as it waits for the stamp today. Claims after a failover stay as they are.
10. **Copies.** Guests are entries like any other. They are in tails, snapshots and full copies, and are saved by the same quorum. With zones, that quorum always spans two,
    and no change leaves a log's voters in one.
11. **Losses.** A log that is salvaged, or finds a quorum of its copies empty, notes that epoch. When the controllers clear a shard whose last claim is from before it,
    they name the shard as one that may have lost its last writes. The note goes once every shard's claim has reached it.
12. **Transactions.** Each object gets an *intent*, and one *decision* follows them all. Each release follows the decision. Whoever finds an abandoned intent goes to the decision's key, and writes "aborted" if there is none.
    A decision is deleted only by a thread that has since visited every object, and only once the transaction's own thread has seen it or is fenced.

## Why it is safe

**A. Whoever has a record has its ancestors, or they are saved.** Sets are unions of such sets, and lose only saved records (1). A log gets the ancestors first, and survives as a prefix (2).
`Keep` and a loan's write carry whole sets (3, 6, 9). A borrower's write has no descendant outside its object until it has a record (9).
So a saved record has a saved past, and nothing is shown before its past is in two zones (3).

**B. A record that is saved stays so.** Its guest is dropped only when its home has it (5), and replication keeps a guest as it keeps any entry (10).
A closed shard makes no claim, so the horizon never passes the records that it may lack.

**C. When a shard is cleared, its log has every record of it that a member holds or a log has saved.** Take the newest node fence.
A member that had the record when it saw that fence has delivered it. One that got it later got it from a member, and so on back to one that had it at the fence or found it in a log.
An evicted holder is not heard, and a client holds none. A log that may have it was either read since it was broken off, by a node whose same report says what that made it owe, or is skipped.
A skipped log was broken off before the record was made. So the record came to it through a primary that remembered it, and each hand-over passed that on before the giver could go without another break.

**D. The replay is exact.** A guest at or below its term's cut is in the log. One below the mark was replayed or given up by an earlier opening. By A and C, each of the others has its key's previous record before it.

**E. What is lost was seen only by the dead.** By C no member holds it, and no log will give it up later. An evicted node may still hold it, but cannot call it saved.
Any log of its own has been sealed by the reading that rule 7 waited for, and a horizon that passes the record comes with a view that evicts it (5).

So P5 and the two ordering rules hold. P9 and P10 rest on replication as before: a power cut closes every shard, and each log recovers as today.

## The cases

| case | what happens | checked by |
| --- | --- | --- |
| changes of voters | Nothing new, given rule 10. Placement does not know of closed shards: it repairs and hands them over as soon as their logs have started | the model |
| zones | *Saved* means on disk in two zones, in any log. While zones are being given to a cluster, or a second machine to a lone one, a guest is only as safe as its weakest log. So `weft status` says that a zone can be lost only once the voters and the target of every log are in three, and the horizon has passed that epoch with no exception | the model, but the change by argument |
| clients | They hold no record, so a silent client delays no clearing. Their code is always exposed, so the wait only moves to the node | the model |
| making and deleting | They are ordinary records, and no longer wait for their dependencies. Whoever finds a key absent takes its set | as any write |
| timers | A wake-up is a record in the setter's set, so no table survives without it. Its deletion follows the firing's release. The scheduler lists keys when service starts, which is after the replay | argument |
| listing keys, `scan`, a restore's pages | They see a whole shard, so they wait until its home has saved all that is written | argument |
| backups | While every shard is open, each record that anybody follows is applied at home, so the cut is closed. A page waits for its home's save, and leaves out guests and the mark. No version needs undoing | the model |
| `accept-data-loss` | It salvages only logs that cannot start or save, and leaves alone those that are merely closed. With one zone missing after a power cut it loses nothing | the model |
| one node | Each log's saves are witnessed by the controllers, guests too. A disk that has gone back is below that floor, so the log is not read and no shard is cleared. A plan waits for one witness, and not for one in each shard | argument |
| controllers that forget | Claims and reports are only in memory, and without claims no log is skipped. A reminded shard is broken off, and so closed. Epochs jump up, so rounds still rise | the model for a new leader, else argument |
| a transaction's ID | It is one more object with an intent | argument |

**A rescue does not keep a log's order.** A record can survive without an earlier one of the same shard that it did not follow. Today `FormatMark` and the wake-ups' flag rely on that order; the plan deals with both.

## Loans stay

A loan is an object that stays on its old primary because a thread's frame is in it. `peak` has about 30,000 such waiters at any time, and real ones park for minutes.

| option | result |
| --- | --- |
| A hand-over waits until no object is in use | A shard of `peak` always has waiters, so no drain would end |
| Fail the threads, or wake the waiters | A drain must fail none, and a woken waiter waits again in the same frame |
| Move the frames | They are Java stacks. Heap frames would cover only methods that are never exposed |
| The borrower numbers its own records | No wait at all. But each borrower must then claim for the horizon, and its eviction must close shards that have lost nothing |
| The primary answers only after its save | Simplest, but a hot object's holder would wait for a disk before each onward call, and a hot object never goes home. Kept for large sets |
| **The answer brings the record** | Chosen. It has today's messages and today's wait. A repeated request is a second record of the same value |

## Two bad disks

Let a write W of shard S be shown while it is saved only as a guest, on disks A and B. S's primary crashes before its own flush, and A and B go back. S has lost W, though none of its own disks was harmed.

**That cannot be closed.** Stop the power just before A and B store W, in a second run. Now every disk is the same in both runs, and none has W. This holds for any protocol that shows a write once two
disks have it. Today those are the object's own, and here they may be any log's. Waiting for each home gives that back, but that is option (a) or (c) [below](#other-designs), with their costs.

**With old disks it cannot be detected either,** since the second run is a plain power cut. With empty or missing disks it can, and rule 11 does.

What is left is bounded, and the model checks each bound in every such seed:

- A sound shard never loses or undoes what its own log has saved. So only writes that it had not flushed when its primary crashed are at risk: those of 200 ms, unless its own backups were down. This ends the undoing of `two-old-disks`.
- No delta is applied to a wrong base. A write may outlive its lost cause, as after any accepted loss.
- After empty disks, every shard that lost a shown write is named.

So the assumption on disks becomes: at most one copy of **any one shard** is lost, old or damaged at a time.
Service weakens alike. A log that loses two copies blocks the shards that failed over with it, and after a power cut of everything one missing machine blocks all, until it returns or `weft accept-data-loss` is run.

## The model

```sh
models/keep/run 60000        # about 17 minutes of CPU
models/keep/run 2000 all     # every scenario, and every flaw until it is caught
```

It has 3 to 12 nodes in 3 to 6 zones, and a client. Any step may be put off for any time, and views may be skipped. Its replication follows the product's: seals, probes, intact copies,
better copies, floors, empty quorums, moves under both quorums, dropped voters, stuck hand-overs and salvage. A commit may end between two entries.

| scenario | seeds | faults | broke a promise or a bound | a sound shard lost a shown write |
| --- | --- | --- | --- | --- |
| within the assumptions | 60,000 | 860,358 | 0 | 0 |
| two zones come back empty | 30,000 | 48,311 | 0 | 175, all named |
| two zones are given up | 30,000 | 49,486 | 0 | 186, all named |
| two zones come back old | 30,000 | 48,012 | 0 | 52 |

The first row had 593,449 changes of voters, 373,308 hand-overs, 141,679 loans, 176,643 commits, 93,738 salvaged logs and 404,302 replayed records.

`Flaw` has 37 ways to break one rule, and `ModelTest` pins a seed that catches each. Three show in only about one seed of 1,000: `HORIZON_BEFORE_ITS_VIEW`, `TRUSTS_STALE_REPORTS` and `SAVES_IN_ONE_ZONE`.
So a flaw a hundred times rarer could be left in the protocol.

It leaves out clocks, leases, monitors held across calls, the fencing of threads, vouchers, full disks, logs with one voter, and a node that joins again with its copies still in memory. A backup gets its primary's whole log in each message, so tails and staged copies are not in it.

## Sizes

These are from a copy of 0.4.0 that traced each write and hop. It ran once for each load, at 500 plans a second on 8 nodes with 100,000 objects. Sizes are in bytes, and a record adds 15 for its header and framing to the key and the delta.

| load | writes a plan | state | key | delta: mean, most | record | today's `Deps` a hop: mean, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | 9.4 | 229 | 32 | 24, 36 | **71** | 2.2, 10 |
| `plan` | 6.6 | 290 | 33 | 29, 37 | **77** | 1.8, 7 |
| `hot` | 6.6 | 290 | 33 | 29, 37 | **77** | 1.9, 7 |

A third of a record is its class's name. The traces were then replayed through a throwaway version of [the links below](#a-hot-object), with flushes of 3 ms. Higher rates overlay parts of one trace,
so they ignore queues for locks, and overstate `hot`'s sets. The time is the median of 15 replays, on one core with warm caches. It covers the sets and three copies of each guest, and no socket or disk.

| load, plans a second | bound | records a hop: mean, p99 | guests a plan | waits on the way | µs a plan |
| --- | --- | --- | --- | --- | --- |
| `peak`, 7,700 | 0.5 KB | 2.0, 6 | 15 | 0.95 | 5.9 |
| | **1 KB** | 2.9, 13 | 23 | 0.50 | 7.5 |
| | 4 KB | 5.8, 42 | 44 | 0.08 | 10.6 |
| `plan`, 500 | 16 KB | 1.7, 8 | 19 | 0 | 5.0 |
| `plan`, 50,000 | **1 KB** | 2.8, 12 | 25 | 0.19 | 6.0 |
| | 16 KB | 6.5, 120 | 65 | 0.03 | 11.4 |
| `hot`, 500 | **16 KB** | 4.0, 20 | 31 | 0 | 7.0 |
| | 8 KB, and no cache of duplicates | 7.2, 62 | 78 | 0.01 | 10.5 |
| `hot`, 8,000 | **16 KB** | 31, 204 | 359 | 0.58 | 47 |
| `hot`, 64,000 | **16 KB** | 30, 200 | 516 | 2.25 | 78 |
| `hot`, 8,000 | none | it ran out of 2 GB | | | |

### The bounds

**A set over 1 KB starts a save, and its thread waits for that before it leaves. A thread that holds a contended monitor waits only above 16 KB.** A write, a loan's request and its answer also carry at most 16 KB.
The [queueing model](#other-designs) chose these with the measured sizes. Its figures are medians of three seeds, in ms.

| `peak` on 400 nodes, bound | p50/p99 | messages | waits on the way |
| --- | --- | --- | --- |
| 1 KB, with the guessed 60 bytes | 46/171 | 24.3 | 0.66 |
| 0.5 KB | 50/174 | 25.0 | 0.97 |
| **1 KB** | 49/167 | 24.4 | 0.70 |
| 2 KB | 54/195 | 24.1 | 0.54 |
| 4 KB | 74/538 | 23.7 | 0.45 |

| p99 of `hot` on one large machine, with calls at half today's cost | 12,000 a second | 14,000 | 16,000 | 18,000 |
| --- | --- | --- | --- | --- |
| today's design | 9 | 10 | 20 | 788 |
| 4 KB; 100 ns each time that any node handles a record | 161 | | 2,181 | |
| 8 KB | 17 | | 1,161 | |
| 16 KB | 17 | 72 | 1,204 | |
| **16 KB; 50 ns, and nothing for each record on a backup** | | 10 | 26 | 572 |

So real sizes change little. 8 KB would do, and 16 leaves room for larger deltas and slower disks. But **`hot` keeps today's ceiling only if a record costs about 50 ns**, since its sets
are handled while the hottest lock is held. The replay took about 45 ns on `hot` at 8,000, where sets are large, and 80 ns on `peak`.

## A hot object

A visitor inherits all that earlier visitors have left unsaved. Copying that set at each visit is quadratic once the node falls behind. So a set is a pointer into a graph of small *links*:

| link | made by | has |
| --- | --- | --- |
| arrival | a message | its records, which point into one copy of its bytes |
| union | entering an object | two sets |
| write | a release | its record, the set that it followed, and its log and stamp |

- **Entering** makes at most one link, and none if either set is saved.
- **A write's link stands for all behind it,** since those are in the same log before it. One comparison of stamps says that they are all saved, and one of logs that none need be appended again.
  So a write walks only what its own thread has brought.
- **Leaving** walks the set to encode it, and gives up at the bound, counting links as well as bytes. The thread then waits for one stamp. So a visit costs at most the bound, whatever the backlog.
- **A save** pops the log's queue of links, clears their pointers, and takes their keys out of the shard's map of sets. That is constant for each write.
- **Duplicates** are found in a direct-mapped cache of 4,096 records. A miss only makes a record open again, which the model does at random.
- **Remembering** is a queue of the messages' byte arrays, dropped by round. Nothing indexes it, since only a fence reads it.

## The cheapest hot path

A plan is to cost 335 µs of CPU, of which 11 are for dependencies, notices and undo versions. The sets take the place of all three.

| step | work |
| --- | --- |
| a head arrives | With an empty set, one byte. Otherwise one array, and a probe of the cache for each record. No key or delta is parsed |
| it enters an object | One probe of the shard's map, unless the object is resident, and at most one link |
| it releases | A copy of the lacking guests into one entry, the change as today, one copy of that as a record, and one link. No undo patch is made |
| it leaves | A walk of about three links, and a copy for each record |
| a backup gets guests | One copy of the block into a queue. There is no work for each record, and none in the table |
| a log saves | One stamp is stored, its links are popped, and only threads that wait on it wake. Nothing is sent |
| the horizon moves | Arrays and blocks are dropped from the heads of their queues |

The replay puts all that at 7.5 µs for `peak`, which is a lower bound on what a busy node would take.

**The price that is not measured is bytes.** By calculation, a plan of `peak` logs 1.6 KB of guests beside 0.6 KB of its own, on each of three copies. That is 51 MB a second at 7,700 plans, and 350 MB for `plan` at 50,000.
Compaction can more than double both. If that shows, number the classes in keys first, which takes a third off each record. Then halve the bound, which logs 15 guests in place of 23.

## As built

### Against the design before

bdbeb7dc (without) and 0d2bf9e5 (with) ran three times each in turn, on a 32-vCPU AMD EPYC guest. Four loads ran side by side on one disk: `peak` with no kill on 8 cores, `plan` on 11, `hot` on 10,
and the large changes on 3. Each cluster had 600,000 objects. `peak` was timed for 25 s, with the crowded options on both sides, and the other rates for 5 s each. Runs were cut off after 122 s,
so not every one read its counters. None that was timed had a violation.

| run | without | with | without | with | without | with |
| --- | --- | --- | --- | --- | --- | --- |
| CPUs waited for the host, s | 295 | 14 | 10 | 3 | 2 | 1 |
| `peak`: CPU a plan, µs | 939 | 887 | 956 | 913 | 963 | 925 |
| its p50 and p99, ms | 311, 954 | 52, 149 | 84, 306 | 46, 558 | 67, 290 | 47, 666 |
| its disk, GB | 1.3 | 2.0 | 1.5 | 2.1 | 1.6 | 2.1 |
| `plan`: rate held | none | 24,000 | 20,000 | 20,000 | 20,000 | 20,000 |
| plans ended a second, of 34,000 | not reached | 29,500 | 29,500 | 32,800 | 32,000 | 33,800 |
| `hot`: rate held | none | 4,500 | none | none | 4,500 | 4,500 |
| its p99 at 6,000, ms | 3,531 | 1,015 | 1,292 | 62 | 440 | 102 |
| plans ended a second, of 9,000 | 4,200 | 6,500 | 6,000 | 6,200 | 6,300 | 5,400 |
| change in a 10 MB array, ms | 101 | 11.0 | 11.1 | 9.7 | 9.8 | 8.8 |
| change in a 10 MB map, ms | 292 | 70 | 240 | 176 | 75 | 75 |

**So it stays, but it missed its goal for CPU.** `peak` takes 4 to 6% less, and not 15%. Its p50 is a third lower, `plan` and `hot` are level or a little better, and large changes are level.
The two worst p99s of `peak` are on this side. In those runs the other clusters had a late window too, so the shared disk is the likely cause, and this design writes more to it. That was not traced.
`peak` was held by neither. Failover and a restart were not timed again.

**Much else differs between the two commits,** which are over 150 apart: frames that wait without a stack, cheaper exceptions and codecs, another rhythm of the loop, smaller heaps, and another rule for admission, which lets
`hot`'s backlog into the nodes. Most of that should favour the later one, so this design's own gain in CPU may be nothing. What it surely gives is fewer messages, no undoing, and no wait at each hop among many nodes.

On full cores a plan of `peak` waited for a save 2.07 to 2.26 times. The workload's own floor is about 2.01, since the thread that answers the quote waits too. So the plan's own thread waits 1.06 to 1.25 times.
[The costs](cheap-saves.md#what-saving-costs-on-full-cores) have their own page.

### The first build against the design before

bdbeb7dc (without) and 5839f76b (with) ran three times each in turn, on a 32-vCPU AMD EPYC guest. `peak` through a kill had 8 cores, `plan` 12 and `hot` 11, side by side.
The host was so busy during the first three runs that only the last three say much.

| run | without | with | without | with | without | with |
| --- | --- | --- | --- | --- | --- | --- |
| CPUs waited for the host, s | 1,457 | 620 | 857 | 17 | 5 | 1 |
| `peak`: CPU a plan, µs | 1,070 | 977 | 1,638 | 893 | 930 | 896 |
| its p99, ms | 11,977 | 8,413 | 20,890 | 3,156 | 4,110 | 189 |
| its violations, whose kinds were not kept | 22,144 | 5,730 | 28,811 | 3,472 | 4 | 3 |
| `plan`: rate held | none | none | none | 16,000 | 20,000 | 20,000 |
| most plans ended a second | 18,700 | 21,200 | 25,100 | 30,500 | 30,700 | 29,000 |
| `hot`: rate held | none | none | none | none | 6,000 | 4,500 |
| plans ended a second, of 9,000 | | 3,400 | 1,200 | 5,600 | 8,900 | 5,000 |
| longest stall after three kills, ms | 391 | 286 | 248 | 244 | 174 | 208 |
| restart with 2,000,000 objects, s | 6.9 | 8.2 | 8.3 | 6.1 | 6.4 | 6.0 |
| change in a 10 MB array, ms | 10.8 | | 11.5 | 7.9 | 7.5 | 6.8 |

So `peak` took 4% less CPU, and not the 15% that was hoped for. `plan`, a restart and large changes were level, and a failover was perhaps slower. **`hot` lost two fifths of its ceiling**, which [later changes](cheap-saves.md) went after.
One of those tells other nodes of saves after all, but only as a hint that rides with a head.

### On a cluster

These are the [metrics](../docs/operations.md#metrics) of a local cluster of 8 nodes with 20,000 objects, divided by the plans that ended. Each is one run of 15 or 20 s.
All processes shared two cores of a busy machine, so the rates are low and the times mean nothing. **Nothing here was counted at a full rate, or on many machines.**

| load, plans a second | messages | waits for a save | own records, bytes | guests, bytes | carried, bytes |
| --- | --- | --- | --- | --- | --- |
| `peak`, 200 | 23.0 | 2.14 | 720 | 1,790 | 2,750 |
| `peak` on c7d2b42a, the design before, which fell behind at 163 | 32 | | | | |
| `plan`, 400 | 14.8 | 1.01 | 540 | 1,600 | 1,580 |
| `hot`, which fell behind at 278, with the first rule for [large sets](#which-save-a-large-set-starts) | 19 | 1.2 | 540 | 3,100 | 4,500 |

Messages include those of replication. The bytes of records and guests go to each of three copies, and are close to [the calculation](#the-cheapest-hot-path).

**`peak` waits more than twice a plan, and the goal was less.** The count includes the second client's thread that answers the quote, in nine plans of ten. That thread writes and then returns to a
client, so it must wait once too. The metric does not tell the two apart. By subtraction the plan's own thread waits at most 1.25 times.

### The cost of the sets

A throwaway driver ran the real sets of 8 nodes on one core, over logs that only count, with flushes of 3 ms and no queues for locks. The times are three rounds of 100,000 plans, on a busy machine.
They include the driver and the making of each record, and leave out the collector and the logs' own copies.

| load, plans a second | µs a plan | records written, carried or logged | ns for each | guests, bytes | waits on the way |
| --- | --- | --- | --- | --- | --- |
| `peak`, 7,700 | 16.0, 15.0, 18.1 | 83 | 190 | 2,480 | 0.56 |
| `plan`, 50,000 | 7.9, 9.1, 8.0 | 43 | 180 | 1,350 | 0.01 |
| `hot`, 8,000 | 20.3, 21.0, 21.0 | 167 | 120 | 5,320 | 0.01 |

**That misses the 7.5 µs and the 50 ns that the replay promised.** No method has over a tenth of the profile. The largest are those that first touch a link, a record or a key again, so misses of the
processor's cache are the likely cause. Whether `hot` keeps its ceiling is therefore open. A visit does take no more steps with a backlog of 100,000 than with one of 1,000, which `CarryingTest` counts.

### Which save a large set starts

The same driver counted these for one plan of `hot`. Each cell has bytes of guests, and flushes.

| when a set of over 1 KB leaves a node | 1,000 a second | 8,000 | 16,000 |
| --- | --- | --- | --- |
| nothing is done | 5,140; 1.60 | 14,440; 1.15 | 17,880; 1.27 |
| the node logs and flushes all of it, as designed | 2,270; 1.87 | 5,250; 2.65 | 13,990; 3.67 |
| **it flushes only the log of its own nearest record in the set** | 2,240; 1.86 | 4,440; 2.41 | 11,600; 3.15 |
| the same, if the set has two records of that log | 2,300; 1.77 | 6,500; 1.69 | 14,350; 1.97 |
| the same, if it has four | 2,640; 1.68 | 11,160; 1.34 | 16,410; 1.52 |

A node that only passes a set on helps nobody by saving it, since the hot object's node never hears of that save. If flushes turn out to cost more than bytes, the fourth row is the one to try.

### Where the build left the plan

- **A save empties every link behind the saved one, at once.** A record can be in several of a node's logs, and one pair of a log and a stamp would know of only the last.
- **The horizon empties the links that no log saves,** such as those of a thread that only read. So a parked thread keeps at most one empty link on each node.
- **A chain of 64 unions starts a save.** Else a loop that only reads would add links for as long as one record was open.
- **A save turns to another log after a fixed 250 ms,** and not after the hedge's delay. By then the log has asked its own third copy.
- **A `Keep` for a closed shard waits at the primary until the log is read.** Most rescues come before that, and refusing them would put a retry into each failover.
- **The logs trim themselves and settle old versions themselves,** and the mark is no key. So none of that is in `thread`.

Six of the eight mutants of keeping and rescue are caught within the simulation's first seven seeds. Two were not in 25 s of random seeds, so each has a scenario: `two_homes_lost` and `guest_is_handed_over`.

## Other designs

These figures are from a queueing model of two-core machines that was fitted to `docs/scale.md`, with records of 60 bytes. They are for one plan of `peak` at 7,700 a second. Times are p50/p99 in ms.

| design | messages | fsyncs | CPU, ms | 400 nodes | 4,000 | weakness |
| --- | --- | --- | --- | --- | --- | --- |
| the floor | 28 | 9 | 13.1 | 28/62 | 30/361 | It is unsafe |
| today | 36 | 14 | 18.1 | 112/296 | 124/769 | |
| (a) records travel, and one commit ends the plan | 27 | 8 | 16.3 | 100/435 | 110/491 | Hot objects multiply sets. It needs both undoing and rescue |
| (b) one watermark for the cluster | 25 | 3 | 14.4 | 129/375 | 682/1,169 | One paused node stops all output, and a crash undoes everybody's recent writes |
| (c) backups acknowledge to the origin | 71 | 4 | 17.3 | overload | | Questions about inherited records swamp hot nodes |
| **(d) this one** | 24 | 5 | 14.8 | 46/219 | 54/723 | A failover needs every lost log |

A bare program with only the messages and syncs ran on 400 nodes and 100 real machines, whose network had packets of 60,000 bytes:

| saves | p50, ms | p99, ms | CPU a plan, ms | messages |
| --- | --- | --- | --- | --- |
| the floor | 41, 36, 40 | 139, 152, 131 | 10.1 | 27 |
| this design | 43, 36, 36 | 203, 164, 122 | 9.3 | 23 |
| a wait at each hop, about as today | 55 | 167 | 12.7 | 48 |

## What failed, and wrong guesses

- **A client was to save its own set with `Keep`.** Clearing does not hear clients, so one could bring back a lost record. That breaks 25 seeds of 200. Hearing them would let any silent client hold up every failover.
- **A client then dropped an interrupt only if its records were still open.** The horizon had passed a lost one meanwhile, and the target ran after a write that never happened. It must drop the interrupt as it arrives.
  The same reasoning gave the last sentence of rule 5, which the first model lacked and never missed in 20,000 seeds.
- **A delta's check was to guard the replay.** It covers only a value's length and first 4 KB. So a record now names its predecessor. The first version of that took any replayed record with the right stamp,
  also another key's, and corrupted a value in 4 seeds of 1,500 with two empty disks.
- **`Shards.saved` looked like the cut that rule 8 needs.** After `accept-data-loss` it calls every earlier term whole. Nothing would be replayed, and the command that is to lose nothing loses writes in 24 seeds of 200.
- **Two zones for each log looked enough.** For saved writes it is. But one log with two voters in a lost zone blocks every shard that was served there, so `weft status` must demand three, of targets too.
- **The first model stored guests as keys.** At 23 guests a plan on three copies, that is 138 insertions and deletions beside 28 real writes.
- **Records were guessed at 60 bytes,** and the delta was thought to be the risk. The key is the larger part.
- **`hot` was thought to be no slower.** That held at today's rates only; see [the bounds](#the-bounds).
- **A save had no time limit,** since its thread has one. But each failed call then left a save that was tried every 2 s, and each try left a waiter in the stalled log. So the heap grew with the square of an outage's length.
  A record of a shard that could not save also stayed open wherever it was only read, and every set that carried it was remembered.
  What is left is a link or two for each failed call, while no log of a node can save.
- **`two-old-disks` was to end with its test passing unchanged.** That test asked the damaged shard to call its lost record saved. No shard can know that. It could say so of every record, now that nothing is undone, but then nobody needs the answer. So [the tests](bugs/two-old-disks.md) assert instead that no other shard undoes a write.
