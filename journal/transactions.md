# Transactions

## The problem

A booking takes a vehicle, a dock and a charge. One kill left 14,219, 14,220 and 14,221 of them. A hand-written saga took 55 lines, and still broke under a caller's lock.
[The protocol](../docs/internals/transactions.md) is rule 12 of [the design for saves](keep.md), with the changes below. An ordinary call was to pay only null tests and one bit.

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| when an intent is written | As the thread leaves the object, where a release would be | A round of prepares at the end: one more visit to each node. An object that is called many times now writes many intents, as it would releases |
| how monitors are kept | The call chain only grows, and returns carry it | A list beside the chain: each of fencing's five protocols would need to know it. The price is a chain of 10 bytes an object in each message, which is quadratic |
| an abandoned intent without a decision | It is undone, and nothing is written | Writing "aborted", as the model does. The model has no fencing. The product asks only once the thread is dead everywhere, and deleting that record would rest on the very same fact |
| when monitors pass on | After the decision is saved | Sending the decision along with each release. The origin runs exposed code, so it must wait for that save anyway, and a client cannot carry a record |
| whether the origin awaits the owners | Yes | One-way releases save a message for each node. But the thread's next call could overtake one, and `exists` after a commit could still say no |
| deleting decisions | Owners report saved states in batches | A visit to each object would double a transaction's calls. It remains for faults |
| deadlocks | Probes, with the youngest as the victim | Wait-die and wound-wait repeat a body's outside effects where there is no cycle |
| a backup | Its reader settles the intents | Storing them needs decisions that can be found in a cluster with other shards, and a new format |
| `--single` | Refused | Its objects are plain, so no call on them is seen |

## What failed, and wrong guesses

- **Queues in order of arrival thrashed.** After a fault had left about 100 transfers queued on 8 accounts, the simulation finished one in 2 s. Each transaction ahead in a queue could get the monitor, deadlock and be undone in turn.
  The accounts were also on loan, where a newcomer gives way until the next tick, and a transaction did so at each object while it held the earlier ones. Transactions now queue by age, and do not give way once they hold a monitor.
  That seed then took 27 simulated seconds in all, where it had not ended in 144. The two changes were not timed apart.
- **Queueing by age first let a transaction pass ordinary threads too.** Two that restarted for such a thread then took turns ahead of it for ever, in about one seed of six.
- **A call without the monitor was to wait wherever it would save.** It saves as it leaves a private lock, which the transaction may need next. That save is now owed until the call returns.
- **A wait for a transaction's end counted as a wait in the runtime,** so its origin would have failed the call after 4 s.
- **Undoing an object with transient fields failed all who queued for it.** That is fair after a fault, but a transaction is undone with none. Only the body goes now.
- **An intent's save replaced the table of the committed state's objects,** without which an undoing fails waiters that it could spare. Both tables are kept.
- **An `@Atomic` call inside a transaction wrapped only the method's body,** so a constructor that threw did not doom the outer one.

## Measured

`weft bench plan` at 600 plans a second, on 3 nodes with 100,000 objects. All processes shared two cores. Each row is one run of 15 s after 30 s of warming up.

| plans | CPU a plan, ms | p50, ms | p99, ms |
| --- | --- | --- | --- |
| plain | 1.31 | 1.9 | 26 |
| `--atomic` | 1.79 | 11.9 | 37 |

**The goal of 70% of plain `plan`'s rate is missed.** On 4 nodes with 300,000 objects and 6 cores, with a disk that others used too, each rate ran for 8 s:

| plans | highest rate held | most that got through |
| --- | --- | --- |
| plain, three runs | 6,000, 6,000 and 7,500; 9,000 was late in the one run that tried it | 11,000, in one run |
| `--atomic`, two runs | 2,000 in one and none in the other; 4,000 was late in both | 5,400, in one run |

Both end with the four carriers full. At 4,000 a second, a profile of the carriers gave 686 µs a plan against 504. Of the difference, the record that replaces each intent took 55 on the primaries and about 40 on the backups.
The rest is spread over the decision, the messages of the end, and frames that keep their stacks. So the next design must write one record for each object, as by leaving a committed intent in place until the next write.

**Wrong guess: that the limit was the hot monitors,** which are kept through two saves. [Passing them on with the unsaved decision](attempts/early-release.patch) is safe in 600 seeds, and has two mutants.
It got 5,300 plans through. At 4,000 its p99 was 65 ms, against 63 and 241. On `hot --atomic` at 700 a second it was 8.3 s and 0.8 s, against 32 ms and 1.7 s. That is no gain that these runs can show, for one more guest in each owner's log.

### A second try

These had 3 nodes, 1,000,000 objects and 4 cores. Two clusters ran at once, on cores of their own and one busy disk, for 8 s at each rate. No rate was held, even by plain `plan`, whose p99 was at best 68 ms.

| plans | cores | p99 at 4,500, ms | p99 at 6,000, ms | most that got through |
| --- | --- | --- | --- | --- |
| plain | second set | | 80 | 11,900 |
| `--atomic`, two runs | first set | 90, 95 | 5,771, 2,290 | 6,700, 6,100 |
| `--atomic` | second set | 105 | 4,184 | 5,500 |
| with the patch above, shorter decisions and the backups' change below | first set | 59 | 646 | 6,300 |
| the same, and a first probe that comes later while none finds a cycle | second set | 88 | 4,932 | 5,800 |

So transactions get 46 to 57% of plain `plan` through. **The first pair made the patch look like a gain, which went away when the two swapped cores.** On `hot --atomic` it got 202 plans a second through against 179, on shared cores.
It stays out. A reader also found a gap in it: an object in which only a transient field has changed passes on without the decision, and would keep that change if the decision were lost.

One more plan a second costs about 0.2 ms of CPU, against 0.11 for a plain one. Profiles at 4,000 a second on 8 cores show where that goes on the nodes:

| what a transaction adds | µs a plan |
| --- | --- |
| replacing its intents on their primaries | 32 |
| the backups' work for those and for the decision | 35 |
| writing and deleting the decision | 10 |
| the transaction's state in calls and returns | 11 |
| compaction | 8 |
| the collector | 9 |
| frames that keep their stacks | too little to see, since rewinding costs as much as thawing |

| change | result |
| --- | --- |
| Backups put off adding and deleting small keys, as they do patches (kept). Each decision had made them catch up twice | Applying fell from 27% of what the threads' own code takes to 20%, in one profile each. That is 1 to 2% of all CPU |
| One probe for all who have long queued behind one holder | Probes were under 4% of the CPU, with thousands queued on `hot`. Not worth its code |

No such change can reach 70%. It needs one record for each object, and probably one wait for a save. An intent that stays in place needs its decision for as long, or a missing decision that means "committed".
One wait needs the decision to be written before the reply leaves for the origin. That is possible for `@Atomic`, where no code of the caller's runs in between.

### Mutants

The scenario `transfers` caught nine mutants, the rarest at seed 105. It did not catch a borrower that drops its intent in 67 seeds, so that has a unit test.
Seven more mutants, of the sweeper, the settler and the backup's reader, were caught by seed 13 or a unit test. One that lets threads into an object in doubt only crashes, so it is not kept.

## What a second pair of eyes found

A program of its own ran 16,300 transactions with IDs, timers, deletions, callbacks and swallowed errors, from clients and from nodes, in three runs with 79 faults and backups; the second had the patch above. It met kills, pauses, drains, lost clients,
old and empty disks and full stops, and some of its backups were restored. Nothing was lost, doubled or seen in part. Reading the code and a longer simulation found these:

- **A repeat ran again if its ID's node had a wall clock a day ahead,** though a clock's jump may only cost time. No check had both a jump and a repeat in one window. A member whose clock had once jumped
  also kept the youngest transactions, since their numbers never fall. Both now go by the median of the controllers' clocks. Counting only monotonic time would have started the 24 hours again at each failover.
- **An ID that was written on loan raised no flag,** so its shard was never swept. The simulation's judge had allowed one key in each shard, taking it for the flag, and so saw this in one seed of 750. It now shows at seed 10.

## A hot key, looked at again

`bin/bench-operations hot-key` has 256 callers each charge one of 10,000 accounts, and then one hub. The goal for transactions is a quarter of the plain rate. One run, with four nodes and the client on three cores that others used too:

| how the hub is used | calls a second | of the plain rate |
| --- | --- | --- |
| plainly | 6,056 | |
| its monitor is kept over one call to another node, with no wait for a save | 1,056 | 17% |
| in the client's `synchronized` block | 355 | 6% |
| in `Weft.atomically` | 87 | 1.4% |

**So no protocol that decides on another node than the hub's can reach the goal,** even if it waits for no save: the second row is its bound. That also explains why passing monitors on with the unsaved decision gained nothing.

| option | verdict |
| --- | --- |
| Pass the monitor on when the operation ends, and let the next transaction depend on this one | The next body would run on writes that may be undone, or see a part of a transaction. That breaks rules 4 and 6. To hold its reply back until the first has committed makes the chain serial again |
| Decide where the body's only call ends, before its reply leaves for the origin | Keeps every rule, for `@Atomic` and for a lambda that ends with a call. The decision is in the hub's shard already, since the hub's intent is written first. It spares both waits and the origin's trips, but stays under the second row |
| Decide on the hub's node, if the hub is reached by calls after which nothing can fail or use an object | The hub then writes one record and releases as a plain call does, so only this can reach the goal. Each caller must prepare before its last call, and its intent must name a decision whose shard is not known yet if calls nest deeper |

## Last calls

The third option was built, with the second and the early release as what is left where it does not apply. [The protocol](../docs/internals/transactions.md#last-calls) has the steps.
No stored format changed. The model of saves already lets releases follow an unsaved decision, and has a flaw for those that do not. **Paused operations were not modelled apart;** only the simulation checks them.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| how an earlier intent names the hub's shard | The origin guesses it from the same body's last commits | A record that forwards the decision to another shard: a new format, one more trip, and garbage after each undoing. Asking every shard does not scale |
| how a call is known to be last | A walk of the stack, held against the class files. Plain calls pay a null test | Marks by the weaver: a client's calls are not woven at their sites, and the lambda may be called by other code |
| two like calls in one line | The order of the places seen so far | The woven index of the call, which a later agent may shift. A wrong answer would commit half a transaction |
| results | Only the JDK's immutable values | Any other may fail to be read after the commit, where rule 3 promises an undoing |
| an ID | Its intent is written first, if the body returns null | The result inside the decision is a new format |

With 256 callers on three cores, a payment that ends at the hub went from 424 a second, beside 11,200 plain calls, to 9,100 beside 12,200. [The other shapes](../docs/performance.md#large-objects-hot-keys-and-solvers) are in the manual. Each figure below is of one short run.

| change | shape | before | after |
| --- | --- | --- | --- |
| passing monitors on with the unsaved decision, which goes to the busy shard | no last call | 424 | 640 to 800 |
| undoing as a call that has thrown leaves | one in ten is undone | 2,200 | 11,600 |
| deciding at the last object once any was busy, and telling the others if the thread then awaits a save | two hubs | 600 | 2,600 |

The last two rows also differ in how warm the nodes were.

- **Wrong guess: that a test's bodies were like a program's.** Once any task had run, the runtime put a frame of its own around each body, and no call was last. The test passed, and the benchmark gained nothing.
- **What is left.** With no last call, the body may see the hub's state, so it waits for the last holder's save. Only speculation would spare that, and it breaks rule 4. A test of the result, as in `if (!hub.take()) throw …`, could still be decided by the callee.
- **At 4,000 nodes** nothing is added for each member or shard. A commit under contention sends one more message to each of its own members. A guessed shard takes the decisions only of transactions that mostly use it anyway.

The simulation catches seven mutants of these rules. It missed two of them at first, and each needed a script of its own:

- **A thread that does not await its undoing** shows only if it began on the object's node. `Bank` now declines a single call and looks at once.
- **An object that is committed early without following the decision** was saved by the rescue, since its node remembers every record that it receives. It shows only if the decider reaches that one node alone, and both then die.

### What a review of last calls found

| what went wrong | why | now |
| --- | --- | --- |
| **Half a transfer was committed** after a rebuild under the running program | The class file was read at the first transaction, and was no longer the code that ran | The weaver notes a checksum of each class that it is given (`LoadedFile`). With any other file no call is last |
| A method that deleted its object, changed it and then made a last call was committed, and its thread failed | The refusal comes as the method returns, which was after the commit | A deleted object makes no last call |
| The same with a result of over 32 MB | The same | Only a method that gives nothing or a number makes one. The innermost may still give any immutable value |

Code that an agent after Weft's adds is not seen. If that throws, or uses a shared object after the last call, the transaction has committed without it and the thread fails.
