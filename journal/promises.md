# The promises of 0.7.0, and what checks each

**Problem.** A model that wrote none of the release listed what its pages promise, and held that against what `weft check` records. The check met less than it seemed to:

- **No class that its plans wrote to was plain.** One call of unwoven code in `Cell` saw to that. So it never met an attempt or a trial on a locked object, which is the path of nearly every call of a plain application.
- No state had 16 KB, so it never met a patch. No node filled half of its budget, so it never met a cold state.
- Its transactions did more after their last call, so none passed a monitor on early. And no fault slowed a node.

## The list

"Check" is `weft check`, which records clients under load and faults. The [rules](../docs/testing.md#the-workload) in bold are new. A promise with no rule has only its tests.

| promise | operation or fault | rule | also |
| --- | --- | --- | --- |
| The ten old ones: exclusion, re-entry, interrupts, saved writes, errors in 5 s, fencing, waits, power cuts, old disks | all | P1 to P10, RESUMED, QUEUED | the simulation |
| Nobody learns of a release that is lost; no write outlives its cause | plan, booking | TOLD, CAUSE | the simulation |
| Transactions, deadlines, forks, `tryLock`, zones | transfer, limit, hold; `--zones` | ATOMIC, WITHIN, FORK, TRYLOCK, LIMITS, ZONE | |
| A frame that leaves with its call gives the same result, once | plan, through couriers | PROGRESS | `TravelTest` |
| Its thread no longer fails with a node that it has passed | wait, behind couriers | PROGRESS | `TravelTest` |
| An interrupt finds a head that has travelled | **cancel, through couriers** | P3, P4 | the simulation |
| Frames, waiters and holds move with their objects; a drain or a roll fails only those that it names | `drain`, `roll`, `crash-in-drain` | PROGRESS, P1, P5, P8 | `MovingTest`, `HoldsMoveTest`, `StayingTest` |
| A moved frame goes on in new code; waiters keep their order | | | `MovingTest`, `MovedVariablesTest`, `TravelInARollTest` |
| `weft roll` takes only machines that can be away together, stops at a failure and goes on | | | `FleetRollTest` |
| A slow node is relieved in seconds, and that fails no thread and evicts nobody | **`stutter`** | **SLOW**, PROGRESS, HEALTH | `SlowNodeTest` |
| It gets its work back; a node that is behind is relieved | | | `SlowNodesTest`, the simulation |
| A submission outlives its client and the cluster, ends once, repeats no finished step, overlaps no attempts and obeys a cancel | submit | SUBMIT | `SubmissionsTest` |
| It waits for a node that can read it, resumes after a restore, and works over HTTP | | | `EditedSubmissionsTest`, `DurableCallsTest` |
| A feed gives only saved states, in order, never skips the last, resumes from a cursor, and outlasts faults | follow, now of **plain and large cells** too | FEED | `FeedFaultsTest` |
| A cursor is refused when old, foreign or from before a restore; the tools' feeds | | | `FeedTest`, `EmptiedClusterFeedTest`, `FeedToolsTest` |
| A state on disk is as right as one in memory, also after damage and power cuts | **`--cold N`** | P5, P9, P10, TOLD, FEED | `ColdStatesTest`, the simulation |
| The budget moves states out in time; a full disk keeps them in memory | | | `ColdStatesTest`, `FullDiskOfStatesTest` |
| A patch has all of a hold's changes, and an undoing takes all of them back | **large cells** | **PATCH**, FEED | `PatchesTest`, `LargeObjectsTest`, `PatchedBackupTest` |
| A transaction that passes a hot object on early counts whole and once, or not at all | **booking** | **HOTKEY**, P5, CAUSE | `LastCallsTest`, the simulation |
| A plain class keeps every promise with no thread | **plain cells and lounges** | P1 to P8, TOLD, CAUSE | `BriefVisitsTest`, `RestingFramesTest`, `RandomMethodsTest` |
| The proof calls no class plain that can lose a write; a line that is put off comes once, in order | | | `PlainClassesTest`, `JdkMethodsTest`, `LinesTest` |

## Choices

- **The new paths write the old cells.** A cell's class follows from its number, and a booking's writes go into the same journals. So one history judges plans, holds, transactions, feeds and cold reads against each other.
- **`--cold` sets a limit on warm bytes,** as the simulation does. Filling a real budget would take gigabytes of ballast, and would leave the cells in use warm.
- **The timed tests keep their workload,** by `--no-plain`. With the new paths a cold cluster took a quarter more CPU in its first 20 s, and `KillsUnderLoadTest` missed a limit twice in two runs on 6 shared cores.
  `PlainStatesUnderLoadTest` has the whole workload, and judges no lateness.
- **One failure needs no fault.** A declined booking replaces its cell's journal, and so may fail a plan that is still in that cell, by the third rule of transactions. In an overloaded run that hit 7 plans of 20,671.
  The judge allows it only with that error, in that cell, and at that time.

## The new judges can fail

`BookingRulesTest` and `SlowRulesTest` plant each violation in a record. These broken products ran on real clusters of 3 nodes, with no fault:

| the product was changed so that | lost or wrong |
| --- | --- |
| a cold entry drops the changes that it has put off (`cold-edits-are-dropped`) | 12 of P5, 6 of TOLD, 4 of FEED, and more |
| a store into a field of a large state's part is not reported | 9 of PATCH, 106 of FEED |
| a last call commits though it has thrown | 5 of HOTKEY. The mutant `last-call-commits-a-throw` alone shows nothing, since a booking has no handler, and is undone before that step |
| one attempt in 997 leaves its write out | 12 of P5, 10 of TOLD, 7 of CAUSE |

`passes-on-without-the-decision` was **not caught** in 12 faults of `lost-tail`. Its window is one save wide, and only the simulation aims at it.

The last row was missed, and so was `keeps-a-stale-attempt`, while two clusters shared the cores. **An overloaded node gives nearly every call a thread, so an overloaded check tries the plain path less.**
In 40 s on quiet cores one node kept 3,500 attempts and 800 trials of cells, and on crowded ones under 100 in half that time.

## The runs

None lost a write or gave a wrong answer. [The guarantees](../docs/guarantees.md#what-has-been-measured) have the last, of half an hour. These had 6 cores, and the whole workload.

| faults | nodes, plans a second | beside it | late | failed for no fault |
| --- | --- | --- | --- | --- |
| 12 kills, power cuts and lost tails | 5, 200 | builds | 362, at up to 24 s | 0 |
| 7 stutters | 5, 200 | builds | 156, at up to 16 s | 7, in undoings |
| 78 of the usual kinds, as root | 5, 200 | builds | 868, at up to 25 s | 4 |
| 73 of the usual kinds, as root | 4, 100 | another cluster, at first | 191, at up to 17 s | 4, all beside that cluster |
| 65 freezes, pauses and stutters | 4, 100 | nothing | 0 | 0 |
| 60 power cuts and bad disks, as root | 4, 150, three visits in ten hot | nothing | 105, at up to 11 s | 0 |
| 19 drains, rolls, lost zones and others, as root | 6, 60 | all of CI | 141, at up to 26 s | 29, in a drain 1 s after a power cut |

Some of those 29 said that a shard had "no primary", while the map had one for each. A search for an owner ends after 3 s whatever the load, and has no other words for it. That is probably what an earlier overloaded run showed too.

In the half hour, 208 late errors came from one event. Two controllers restarted 1.2 s apart, and began a new era 3.3 s after the second was up. Waiters had lived on until then, and their errors followed the eviction by 2.3 s.
The judge also times a thread that a drain has named from any fault that touched it earlier. That made 5 findings, and was left as it is.

## Earlier releases

Shortly before 0.6.0's last fixes, a model checked its own record of 167,000 operations under 204 faults. It found no lost write and no two holders there, and 26 late signals on busy cores.
Its aimed cases [found five bugs](testing-after-0.5.0.md#a-fourth-round-on-a60d78ef). On the release's code, 3 of the first 41,596 simulated seeds had an error after 5 s, and none lost a write.

On that code, `weft check --root --nodes 5 --rate 300 --live 300 --seconds 1800` met 258 faults on overloaded cores, and **failed**. It lost no write and had no two holders. One of 38,725 cases of ATOMIC was wrong,
[probably by the check's own mistake](bugs/teller-forgets-an-open-id.md). 318 cases were late, errors at up to 15.5 s.

The runs below are of 0.5.0, shortly before its last changes. **None found anything lost or wrong, but most missed a time limit.** The machine's other cores were busy.
The *second check* is one that a model wrote from the user's pages, without the code. It has 5 nodes.

| check | late |
| --- | --- |
| The [hardest](checking-stored-data.md) `weft check --root`: 40 power cuts, lost machines and bad disks in 200 s, with 8 nodes on 8 cores at 2,000 plans a second | **It failed.** Of 295,755 cases of P6, one was late, at 5.2 s. So were 21 of 48,103 interrupts, at up to 299 ms. One waiter failed as held up after a power cut |
| `weft check --root` with 38 kills, pauses, cuts and bad disks in 170 s, with 5 nodes on shared cores at 300 plans a second | **It failed.** One of 6,671 interrupts was late, at 229 ms. No error was |
| The second check, on 8 cores: partitions, lost controllers, two faults at once, cold nodes, and kills of everything | No error. The last three had 20 late interrupts together, at up to 1.5 s |
| The second check, on overloaded cores: kills of everything, and nodes that return cold or empty | **18, 521 and 1,593 cases in three runs.** In the worst, errors of calls that queued for locks took up to 59 s |
| `bin/simulate` with 91,430 seeds and 411,183 faults | **6 seeds had an error after 5 s** |
