# Checking from outside

**Problem.** A client learns what its own successful calls did. The faults that matter are those around calls that
failed: which of their writes survived, and whether the writes that those depended on did too.

**Chosen.** Each cell journals its writes, with the write that the thread had seen and the one that it had last
released. Every visit returns the journal, and says how much of it the client has on disk, so the cell can drop that.
The judge rebuilds each cell's whole history, and a digest kept by the cell proves that nothing is missing. Two others
were weighed and not built: a ring of recent writes has gaps just when hundreds of threads fail on one hot key, and a
reader that drains the journals changes the workload.

A power cut is the file system's shutdown call without a log flush, on a loop device of the check's own. In a trial, an
overwrite that had been synced survived it and one that had not was gone. SIGKILL alone loses neither.

## What it found

- A lock taken by a `synchronized` block in a client was never freed when that client died. The simulation found the same.
- After a power cut, a call waited 4.2 s for its process to rejoin and then as long again for its shard: up to 8.3 s
  before any answer. The waits now share one deadline, and that for a rejoin is 2 s.
- With a comma in the cluster's path, Ratis split the path there, and the controllers shared one log outside it. The
  tests' folders are named after lists of faults, so this was luck.

## Where the check itself was wrong

- It timed an interrupt until the head *looked* at its status. A head that is still on its way, is loading classes, or
  must queue for a monitor to return from `wait`, looks late though its status was set in time: up to 4 s. Heads now have a
  monitor to themselves and are warmed up first.

- It never tested overlapping saves. Each visit asked a helper class for its write's ID. That class is not woven, so the
  call made every cell wait for its saves, and the mutant that undoes nothing passed. The guess was that too few records
  were lost, and a fault that loses more (`lost-tail`) changed nothing until the helper call went. Six of them then gave
  35 violations with the mutant, and ten gave none without it.

Two changes made after failed runs went too far, and a review took them back:

- Interrupts to a travelling head were timed by the call's return, or for `Thread.interrupt` not at all, so one that was
  held up for seconds would have passed. The head now says whether it arrived with its status set. If not, it is timed.
- A probe that succeeded got 5 s more with each new fault, even one of another client. But a caller that has heard nothing
  after 5 s is owed an error, whatever comes later. Every probe is timed from its start again.

## After the rule, the trackers and the new barrier

A new model-written check, from the promises and the user pages alone, ran beside the rewrite and reported as it went. Under faults it
found only late interrupts on cold clusters. Its small programs found more, all in one place, which is how Weft tells whose task a piece of work is:

| found | outcome |
| --- | --- |
| a write through a `MemorySegment` beside a holder passed for a read, and was lost | fixed |
| another thread's task on a worker that a holder had started was undone with the hold | fixed for futures and the JDK's executors; not for a bare lambda in a plain queue |
| tasks that the JDK had wrapped survived an undoing | fixed, and that fix made a client's parallel stream survive one, until the check found that too |
| `Gatherers.mapConcurrent`, and a stage that another thread completes, survive an undoing | not fixed |

So tasks are still recognised hand-over by hand-over, and are not safe by construction as the rest of the rule is. We suspect, and did not test, that a JDK object
which keeps a state array and fills it later, such as a `DatagramPacket`, passes for a read as the memory segment did.

The check's judge changed twice. It had timed two calls as one, and it now gives a call that succeeds 20 s, since P6 bounds only errors.

## A second reading of the last fixes

| read | verdict |
| --- | --- |
| Sparing finished walkers, 180cb79b | Sound. The two locals that it passes over give the application nothing, and a block on a plain object cannot unwind. But the rule under it lost a write; see below |
| Cancels in uninterruptible waits, edec7522; the hidden status, 6fd53027 | Nothing beyond what was already listed |
| The two fixes to time limits, d43efe84 and f5c42e93 | They change only when progress is reported and counted. No voucher gets longer without a report |
| [Collecting in turn](collecting-in-turn.md) | A process that is frozen in its turn holds the others' cycles up by at most 2 s. No answer depends on it |
| Evicting a stalling node, e94c9ee2 | It could evict a node that had recovered; see below. It changed no existing test |
| The last changes to `RecoveryTest` and `DeadHoldersTest` | The first is stricter. The second has the same assertions, and a semaphore of its own |

### An entry that came through a field

A frame was taken to have a map's entry only if it had walked that map itself. Entries cannot be saved, so no field seemed able to hold one. But a field can between two saves.
In one hold, a call left an entry in a field, and a second took it out and waited. Another thread's release was refused, and the map was refilled. The waiter's `setValue(99)` **was acknowledged and lost**.

| option | verdict |
| --- | --- |
| A call takes over the walks of its hold's ended calls | Built. It covers reads and iterators too. We thought that it was enough, until a test handed the entry to another thread, and lost the write again |
| Claim the parts before an undoing, if the body has a map and a living call holds any part | Built. The write barrier then refuses a change to a stale entry, however it came. It turns the barrier on in that process, so objects without maps are left out |
| At each snapshot, pass walks between the threads that have used one field since they last saved | Built, since the barrier stops neither stale reads nor an iterator's `remove`. A save that is alone in its object only tests for others |
| Fail every call that holds any part, if anybody has walked the collection while the object was in use | Not built. One refusal would fail healthy waiters that never touched that collection |
| Judge by each field's declared type whether it can lead to an entry | Not built. It needs a list of types, and any open class may have such a field |

A stale iterator that came from another thread through its own collection is still not found, and is among the [known issues](../docs/known-issues.md). The cost of these changes was not timed.
`UndoingTest.norOneThatFoundItInAFieldAfterAnEarlierCall` and `norOneThatTookItDuringAnothersHold` failed before. Without their changes, so do `norOneThatHasAnothersIterator` and `anEntryThatCameThroughItsOwnMapCannotBeChangedAfterAnUndoing`.

### A node that had stopped stalling

The map calls a node stalling for 30 s after its last freeze, and the leader took that for the present. If the report or the hand-over was held up, it evicted a node that had been running well for seconds.
`straggler_recovers` stalls the controllers' disks too, and 8 of its 30 seeds had such an eviction.

The leader now evicts only while the node's renewal is overdue, and none of the 30 does. By the code, that comes about 0.3 s later. In all 30 seeds of `straggler_goes_on`, the node hears of it within 5 s of its first freeze.
A limit on the report's age was not built: a new leader does not know that age.

## The last changes of 0.5.0

Every change to the code from a4c44a5f to 42003ad4 was read by somebody other than its author, most before they landed. The fixes of the two sections above were not.

| found by reading | outcome |
| --- | --- |
| Comparing a large state's leaves took an object's numbers to end its head. An application's own set has a checksum after them, so one change in 256 to a `byte` would have passed for none | Fixed before it landed (5def02b7) |
| An early commit freed an object whose transient field alone had changed, with no dependency on the decision | That design did not land |

No test or judge got weaker. `CancelsTest` reverses one expectation, with the rule that it tests. `FixturesTest` leaves out the migration only for this release's own data.
`lag-then-old-disk` is logged from when each node stops, so its excuses are shorter, and its errors are timed from later.

The promises are P1 to P10 and the two rules of the [guarantees](../docs/guarantees.md), with transactions' atomicity. `weft check` judges a record of each call against them all. The second check's judge
has no transactions, and its kills drop nothing from the page cache. Neither judges `within`, forks, timers or writes without the monitor, and these runs had no zones.
All shared 8 overloaded cores with builds and other clusters, so their times say little.

| code | run | lost or wrong | late |
| --- | --- | --- | --- |
| a4c44a5f | `weft check --root --nodes 5 --rate 300 --live 300 --seconds 200 --victims node --seed 4801 --faults blips,pause,kill,old-disk,empty-disk,isolate,lost-tail`; 55 faults | nothing | one transfer's error, at 6.3 s; one failure was excused without proof |
| a4c44a5f | the second check's kills of everything; 711,911 cases | nothing | 521, at up to 8.4 s |
| 25393262 | its cold and emptied nodes; 803,217 cases | nothing | 1,593. Of those, 1,556 were calls with waits for locks, at up to 59 s. We did not trace them |
| all those changes | the first command for 170 s, with all victims, `power-cut,machine` too and seed 4802; 38 faults | nothing | one interrupt, at 229 ms |
| all those changes | the second check's kills of everything; 831,366 cases | nothing | 18, and no error among them |
