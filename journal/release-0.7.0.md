# The long suites on 0.7.0

These ran on 14516197, for half an hour. Later commits changed slow borrowers and deadlines, and none of this has run on them.
Other work used the same cores throughout. The timed tests had eight, of which others took two to four.

**No write was lost. Four fault tests failed, and were not run again.**

## `bin/test-faults`

Its tests ran in two Maven runs side by side, with no static checks.

| tests | run | failed | skipped for a known bug |
| --- | --- | --- | --- |
| timed | 11 | 3 | 5 |
| as root | 7 | 1 | 0 |
| the other long ones: 24 of 42 classes | 59 | 0 | 6 |

| failed | what the check found |
| --- | --- |
| `DrainsUnderLoadTest.drainsAndRollsFailNoThread` | Twice a drain began within 3 s of a rolled node's return, and calls then waited 5 to 7 s. The second time that cold node's loop was 80 to 95% busy. Five plans failed with no fault, since a shard had no primary. One moving waiter woke spuriously, which the check counts as wrong |
| `DiskFaultsUnderLoadTest.anOldDiskBesideLaggingCopies` | Only lateness: 48 of P6, and 4 of RESUMED. The first listed took 7.8 s |
| `DiskFaultsUnderLoadTest.lostRecordsThatOtherWritesFollowed` | Only lateness: 30 of P6. The first listed took 6.3 s |
| `RootFaultsUnderLoadTest.powerCutsThatDropUnsyncedData` | Only lateness: 63 of P6. The first listed took 7.8 s |

All four restart nodes under load. Cold nodes that work off a backlog are the likely cause, but nobody has profiled one, or run 0.6.0 beside it.

The other 18 classes did not fit. All 42, `LostDisksTest` and the long case of `FixturesTest` ran on 109e6ff6: 118 tests, of which one failed [by its own fault](changed-tests.md#for-the-release-of-070).
On that commit all ten tests of disks and root's faults failed, on four overloaded cores. They found no lost write. Three interrupts counted as lost, and each had been sent only after its head had stopped waiting.
`LongSeededTest` and the long case of `SeededUndoingTest` ran on neither commit. `SoakTest` and `SwarmTest` were left out.

## The scripts of earlier finds

185 of the 311 ran, and 167 held. The other 126 did not fit.

| set | ran | set | ran | set | ran |
| --- | --- | --- | --- | --- | --- |
| NEW | 5 of 5 | WAITS | 6 of 6 | EDITS | 14 of 19 |
| SAVES | 10 of 10 | WOVEN | 9 of 9 | CALLBACKS | 14 of 21 |
| LOADING | 11 of 11 | FIRST | 29 of 31 | TASKS | 12 of 19 |
| LOCKS | 11 of 11 | UNDOING | 13 of 15 | SCANS | 13 of 25 |
| MEMORY | 12 of 12 | SIGNALS | 12 of 17 | EARLIER | 43 of 125 |

Thirteen showed a bug, and each is a [known issue](../docs/known-issues.md).

| script | bug | script | bug |
| --- | --- | --- | --- |
| `atomic/10` | `deadlock-at-a-private-lock` | `pressure/06` | `uncounted-memory` |
| `atomic/11` | `deadlock-through-a-child` | `record/03` | `signal-waits-for-a-failover` |
| `design/09` | `half-a-hold` | `record/05` | `joiners-error-late` |
| `design/11` | `handler-outside-the-block` | `record/07` | `dead-waiter` |
| `frames/09` | `stack-overflow` | `record/08` | `private-lock-error-late` |
| `leases/05` | `restart-beside-a-dead-controller` | `upkeep/05` | `upgrade-without-a-machine` |
| `planner/06` | `pooled-value-is-claimed` | | |

The times of `record/05`, `07` and `08` mean nothing now: they came out as two years, since `System.nanoTime()` has become the cluster's clock.

Five could not judge.

| script | why |
| --- | --- |
| `reports6/01` | On busy cores its objects took so long to make that timers fired before the stop, and it counts only those after it. In a longer run it counted 404, no node ended, and an export showed that each of the 600 had fired once |
| `objects/09` | Its handler wraps the refusal. `LazyProxyTest` is its port |
| `reports/02`, `reports/03` | Their memory does not fill, probably since states now move to disk |
| `design/18` | Its client gave no answer in 150 s. It is of the open bug `node-outgrows-its-machine` |

## Mutants

Of 175, 58 were caught on this commit. Another 116 were caught earlier that day, and did not fit again.

- **`snapshot-omits-cold-edits` is missed** by `ColdValuesTest`, in two runs of two. The cause is not known, so that rule has no proven test.
- `passes-a-new-view` was missed once and caught once. Its test allows a call to get its segment early on a loaded machine.
- Two that were missed at first [have tests now](changed-tests.md#for-the-release-of-070). The search for one of them found [a crash](bugs/a-leaver-greets-as-nobody.md).

## Upgrades

`bin/test-upgrade` passed with 2,251 transactions, once its patch fitted the code again. The demo ran from each release's example jar on 109e6ff6.
The fixtures of 0.7.0 were written on 603850d5, and `store-format-4` on 109e6ff6.

## The simulation

25,000 random seeds from 200,000 on ran on 14516197. None lost a write or gave a wrong answer. Eight had a call that had not ended after 5 s; one of those is mended, and [seven are not](bugs/rare-late-errors-in-the-simulation.md).
25,000 more, from 300,000 on, ran on the code of 583d83ba, with nothing lost or wrong. Seeds 301198, 301533, 305562, 312619 and 324592 had such a call, and two showed `interrupt-behind-a-save`. The goal was 100,000 on that code.

## A timed test that failed in `bin/test`

`PartitionUnderLoadTest` failed on 1f1fc808, on idle cores, and before that on a full machine. On the idle one, one probe of 891 began just before the power came back, and returned after 5.2 s.
The nodes then took until 3.5 s after they had joined to serve their backlog. It passed on 583d83ba, but **nothing was changed for it,** so it may fail again.

Four builds then had three power cuts each, side by side, and none broke P6. The slowest probe that returned took 2.3 s on 109e6ff6, whose check has less code to load, and 3.2 s on 583d83ba.
It took 3.4 s without the limit on computing threads, and 3.6 s also without 15af0ae7. So a cold start may have become slower, but not by those two.

A second test of put-off edits through a compaction did not catch `snapshot-omits-cold-edits` either.
