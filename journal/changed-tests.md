# Tests and judges that have changed since 0.6.0

A changed fault test or judge must be as strict as before. A model that wrote none of the changes read those from cb01eca6 to 1e874aa7. Another had read those before, and what it found is mended unless it stands here.

## Still weaker, and not by design

| test | what it lacks |
| --- | --- |
| `TableTest` | No misfitting change meets a large value, and the test of allocation covers `edit` but not `write` |
| `StoredValueTest`, deleted | Nothing checks directly that the trailer survives an edit |
| `drain` and `roll` in `weft check` | A drain that fails is only printed. The roll then restarts nothing, and the check passes |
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

## Slow machines

- `straggler_goes_on` required an eviction within 5 s. A node that is marked slow can now hand all its shards over first, which fails no thread, and did so in 1 seed of 30. The scenario takes either, and nothing else.
- `WebPageAccuracyTest` has more threads, so two of its tests wait for other signs that the page has drawn them.

## Formats

| format | what releases stored | the new form |
| --- | --- | --- |
| states, 4 | `StoredFormatTest`, `FixturesTest`. A patch follows only a whole save by this release | `StoredFormatTest`, `LargeObjectsTest` |
| backups, 4 | `FixturesTest` restores one of each release | `PatchedBackupTest`, and `EditedSubmissionsTest` for submissions |
| a transaction's ID, 2 | `CommittedStatesTest` pins the bytes of 1 | the same |

The controllers' log and snapshots have not changed since cb01eca6. Views are packed only on the wire.
