# Tests and judges that have changed since 0.6.0

A changed fault test or judge must be as strict as before. A model that wrote none of the changes read those from cb01eca6 to 1e874aa7. Another had read those before, and what it found is mended unless it stands here.

## Still weaker, and not by design

| test | what it lacks |
| --- | --- |
| `TableTest` | No misfitting change meets a large value, and the test of allocation covers `edit` but not `write` |
| `StoredValueTest`, deleted | Nothing checks directly that the trailer survives an edit |
| `FixtureWriter` | It writes no submission, no state with patches and no transaction's ID. Add them before the fixtures of 0.7.0 are made. No test pins the bytes of a submission's head |

Ten tests pin their frames with `Staying.here()`, and have no verdict. [Eight rules of edits](edits.md#what-is-left) have no mutant, since the simulation missed theirs.

## Weaker by design

| test or judge | what it now allows | why |
| --- | --- | --- |
| `Touches` | A fault excuses a thread if its node had one of the thread's objects at any time since the thread began, until 5 s after that node's eviction. Each such case is a `DOUBT` | A frame may stay as a stub |
| HEALTH | One eviction of a node during its roll | The roll kills it |
| `ThreadRules.parked` | A waiter may outlive a node that its object's shard has left, and fail with the one that it went to. Its error is still timed, and so is a hang | Waiters move. The rule is also stricter: a node that a waiter has passed excuses it for only 2 s |
| `FailuresAreReportedInTime` | No error is owed for a place that a frame has left, or whose stub has gone to its caller | The deadline follows the frame. The second case takes the product's word for it |
| `NoWaitIsLost` | It forgets the waits of a failed thread that had been packed | A stub ends without a sign. Live threads are judged as before |
| `FakeTails` | A tail may end on another version if it comes from a keeper, or if its thread was packed and its method is not edited | The product fails the first, and runs the second. `travels-to-any-version` is still caught |
| `sim/java.options` | Heads get segments at random, which is not the default | Half of the members still never do |
| `TailTest` | A further tail takes under 40 bytes, not 12 | Its fixed part has 36. A second copy of the frame would still show |
| `AttachingTest` | A million probes to find a call with no thread, not 300, and all under a deadline | Load turns attempts off for a while. Replies and states are compared as before |
| `LobbyTest` | 400 calls may begin, not 200 | Short lines stay out of the backlog |
| `LatenessTest`, the test of `large-change` | It is gone. It was marked as a known bug, so it held nothing | `LargeObjectsTest` counts passes in place of time, for plain classes only |
| `ManualTextTest` | An example may stand in the demo's sources | The demo has the example of submissions |
| `ReliableLinksTest` | A peer whose host takes bytes has 15 s, where it had 4 or 8 | A busy member is not to be evicted for a link. One whose host takes none still has 4 s |

## As strict, or stricter

- `BusyDrainTest`, three tests of `CallbackCopiesTest` about kept arguments and one about a listener have lost their marks of known bugs. Four programs of `Exchanges` must now give the answers of plain Java.
- `LeftTasksTest` has renamed its marked test and kept its body. `StoredFormatTest` refuses format 5 as it did 4, and pins the bytes of patches.
- `ObjectFailoverTest`, `LeaseTest`, `SlowLoopsTest`, `CostsTest`, `PauseDetectorTest`, `JdkMethodsTest`, `RandomClassesTest` and `ReleasingFinallysTest` check more.
- `HeadBytesTest`, `TableTest`, `HandOversTest`, `JdkNamesTest`, `ArchitectureTest`, `LoneNode` and `next-level.patch` only follow the code.
- Every mutant applies. Seven were redone, and take out the same rules. Six of those were run, and each was caught within 8 seeds. The run of `no-outer-frames` was stopped twice within about a minute, before it had an answer.

## From ab388a69 to 2423aff5

A third model, which wrote none of them, read these. It did not read the simulation's `FakeAttempts`, `FakeTails`, `Interpreter`, `LongHolders` and `HoldScripts`, nor the five redone mutants of attempts.

| test or judge | verdict |
| --- | --- |
| `OpenShardsLackNoRecord` | It was weaker. An unreadable value whose version matched no record passed as the value of the last opening. It must now have that opening's version. None of the first 500 random seeds gets there |
| `StayingTest` | It had swapped the plain deletion for one under the monitor, and now has both. It has lost its mark of a known bug, and requires the error |
| `straggler_goes_on` | Weaker by design. It required an eviction within 5 s, and now also takes a node that leads no shard by then, which happened in 1 seed of 30. Both have the same limit, and a later eviction still fails |
| `RoomTest`, `FullMemoryTest`, `FullMemoryCallsTest`, `AddedFieldsInFullMemoryTest`, `SubmissionsInFullMemoryTest` | Their assertions are the same. But with cooling off they no longer test the default, so no test has calls by HTTP, added fields or submissions meet a node whose memory fills while it cools |
| `BriefVisitsTest` | A call that calls on may now be attempted, so that is no longer refused. Both counts are still exact |
| `HeapRoomTest` | It follows a new rule, and a test of 100 cycles has replaced that of late looks |
| `WebPageAccuracyTest` | As strict. It has more threads, so two tests wait for other signs that the page has drawn them |
| `drain` and `roll` in `weft check` | Stricter. A drain that fails ends the check. One that the rules refuse is still only printed |
| `PlacerTest`, `FleetRollTest`, `RandomFaultsTest`, the judge of `weft check` | They check more |
| `RivalDrainsTest`, `PassingHeadsTest`, `KeptAttemptsTest`, `MakersInToolsTest`, `ArchitectureTest` | They only follow the code. `HeldUpTest` has not changed |

## Formats

| format | what releases stored | the new form |
| --- | --- | --- |
| states, 4 | `StoredFormatTest`, `FixturesTest`. A patch follows only a whole save by this release | `StoredFormatTest`, `LargeObjectsTest` |
| backups, 4 | `FixturesTest` restores one of each release | `PatchedBackupTest`, and `EditedSubmissionsTest` for submissions |
| a transaction's ID, 2 | `CommittedStatesTest` pins the bytes of 1 | the same |

The controllers' log and snapshots have not changed since cb01eca6. Views are packed only on the wire.

## For the release of 0.7.0

No second reader has had these.

| test or judge | change | why |
| --- | --- | --- |
| `UnboundedBytesTest` | A third node sends to the one that must refuse. The assertions are the same | Two senders keep to 64 MB, which count as 128 of a budget of 160. So it passed only while garbage made the budget smaller |
| `CutOffTest` | A sleeper that lives on now fails an assertion, after the same limit | It was an exception, for which its mutant counted as missed |
| The simulation's `Bank` | Like plans, its threads do not begin on a node that is being rolled | Seed 3124 of `transfers` began one on a process that had just been stopped, and the judge called its failure unexplained |
| The mutant `forgets-a-decision-early` | `ForgettingTest` catches it | 3,124 seeds of `transfers` did not |

### Placing, drains and the swarm

A model that wrote none of the first three changes read them.

| test or judge | verdict |
| --- | --- |
| `PlacerStormTest` | Justified. Copies may end 2 apart only among four machines, and only if the test's own search finds no move of a backup that would even them. Every rule on where copies lie is as it was |
| `Stayers`, in the judge | Weaker by design, and justified, since a drain fails at its deadline what cannot move. The error must name that thread, that drain and that node. Plans, probes and movable waits are never excused, and the line excuses nothing else. But for other kinds it takes the product's word, so a hold that should have moved would pass. `holders_outlast_a_roll` still requires that. The check's drains now wait 15 s |
| `SwarmTest` | Its limits and its exact counts of evictions are the same. It is stricter in that each stub's own view must show every shard as open. It is weaker in that a shard counts as served during its hand-over, so after the start one that never ended would pass. It silences a machine's four nodes, and no longer four of different machines |
| `crowd_meets_a_calm_borrower` | Its borrower now has a backlog for the first 9 s, since no call waits for one that has none. The limit is the same, and its mutant is still caught. Nobody else has read this change |
