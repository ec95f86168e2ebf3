# Testing 0.5.0, and its first fixes

Models tested real processes, each with no sight of the others' work. Every find has a file in [`bugs/`](bugs) or a row in the [known issues](../docs/known-issues.md).
The cores were shared, so no tight time limit was judged. Nobody tried cuts of the network, TLS or migrations.

| part | code | finds | what held |
| --- | --- | --- | --- |
| the core (`core`) | 0.5.0 | 4, of which 1 lost a write | four loads with checked records, through 82 kills, pauses, drains and disk faults |
| clients and HTTP (`embed`) | 0.5.0 | 13, of which 3 lost writes | 71,747 retried plans with timers, through 17 faults |
| the operator's tools (`tools`) | 0.5.0 | 9, of which 2 lost writes | 86 backups under faults, and eight rounds of `accept-data-loss` |
| undoing and tasks (`undone`) | the fixes | 7, of which the fixes had caused 6 | the contents of 35 kinds of collection |
| weaving and callbacks (`rolled`) | the fixes | 4, all caused by the fixes | about 45 kinds of callback through a roll and back; 48 failing load hooks |
| stops and scans (`stops`) | the fixes | 6, of which the fixes had caused 5 | `--drain-on-stop` under load, in turn and all at once, with a lost disk |
| memory, leases and saves (`brim`) | the fixes | 1 gap in a fix, from one run | four of the finds' own scripts. Most of these fixes were only read |

So half an hour with each group of fixes found 15 new bugs, none of which the whole suite had noticed. Most were refusals of ordinary programs, or broke the roll from 0.5.0.

These open bugs came with a fix, and that fix stayed because the old bug lost writes: `queue-in-a-static`, `scans-late-job-reaches-the-object`, `scans-queued-job-is-refused` and `join-in-a-transaction-refuses-jobs`.
One fix was undone, since it dropped everyday stages in silence: that of `stage-undone-with-a-hold`.

## What still needs a tester or a second reader

- No tester has had the fixes of those testers' finds, nor the fixes of `signals/02`, `14`, `15`, `reports/01`, `core/04`, `tools/01` to `03`, `design/08`, `design/21`, `upkeep/03` and the small ones of HTTP and the commands.
- The tests for `undone/02`, `04`, `05` and `06`, `ResolverTest`, and the new cases of `HeldUpTest` and `ArgumentRoomTest` were not seen to fail without their fixes. `stops/05` and `upkeep/14` have no test in the project.
- `UndoingCase` now allows more loud failures, and two cases of `UndoingTest` allow either outcome that loses no write. Nobody else has read those changes, nor the stage's case of `TasksWritesTest`.
- A second reader found these looser than they need be: the marks of `aFinallyAroundAFailedHoldStillCountsDown` and of `UnseenChangesTest`, the failing branch in `CallbacksTest`, and `PlainLoadTest`, which no longer shows that an object leaves the heap.
  `ScanTest`'s crane no longer covers the direct call.

## Leads that nobody has followed

Seen, with no script:

- A periodic task that `@OnLoad` starts ends in silence if the object is first made in a transaction.
- A waiter passes a `CountDownLatch` whose `countDown` is then undone.
- A transaction that deletes an object whose caller queues behind it is refused, and does not run again (`Deletions.await`).
- With the interrupt status set, `tryLock` of a free monitor mostly runs its body, but sometimes throws.
- A reader through a static misses elements of a `CopyOnWriteArrayList` during an undoing: 154 times, for 29 on 0.5.0. An undoing can change a `HashMap`'s order.
- The refusal of a library's changed collection also hits harmless edits to an application's own `Iterable` with `writeObject`.
- `SeededTest` once could not start, since a controller's reserved port was in use. Many other clusters ran beside it. The cause is not known.

By the code:

- An argument's `readObject` may log an unsaved release. `Causality.exposeLoad` can throw inside a class's initialiser.
- A call's unsaved change gets into an intent. If that call is then refused, the commit may save the change anyway (`Restorer.undoCall`).
- `OperationNames.placeOfThis` renames some Kotlin and Scala lambda bodies, so a node of 0.5.0 may refuse a new node's call of one.
- `SupertypeSites` adds code at some interface calls, so a method near 64 KB may no longer fit.
- The bugs of Spring Boot's jars may also hit Tomcat's loaders, JShell and plug-ins on a node.
- `CurrentSegment.leftOver` forgets an ordinary thread whose handle is out, across `close` and `connect`.
- An HTTP argument whose class hides a field leaves that field unset.
- `Lease` counts grants by the name that was dialled. If two controllers' names lead to one process for a while, that may count twice.

## A second round, on d352d84e

It was short, and covers little. One model switched three machines between 0.5.0 and this code, with lost disks and kills. Its 87,002 operations and 44 backups showed no loss or wrong answer.
Another compared 45 Java and 37 Kotlin cases of callbacks with one process. Three of its six leads lost a write, and are fixed.

## A third round, on f43f426c

Three models tested for about an hour each, and made 21 finds. Each has its own file in `bugs/`, or a line in the known issues.

| part | finds | what held |
| --- | --- | --- |
| the core | 9, of which 3 lost a write. Four came with the new undoing | 51,871 recorded requests, 30,699 of them under 23 faults. Time limits were not judged, since the cores were full |
| clients | 8, of which 5 lost a write, mostly in Scala's and Kotlin's code | It ran no load under faults, HTTP calls or frameworks |
| the operator's tools | 4, of which 1 lost a write. Two came with the sums of keys | Rolls from 0.5.0 and back under load, 110 backups and 51 exports. It tried no partition, and no restore under faults |

The sums of keys follow an object's head at any level, since 0.5.0's reader passes over them. The rolls above ran with them.

Three more models then tried to break the fixes, and made 20 finds. Seventeen were new with those fixes, mostly refusals of ordinary programs. One rolled a loaded cluster from 0.5.0, back, forward and to level 2, at be1ad5e4, and that held.
The repairs of six finds on calls' signals and stages were each checked by one run of the find's script, and have no test here. Some of the others stay open, and are in the known issues. Nobody has tried to break any of the repairs, or the fixes for signals under faults.

Leads of that round that nobody has followed:

- Once, an object was refused after its list's element had lost a field of its own type.
- Once, after `restore --allow-missing-classes`, `check-app` refused the unchanged jar.
- By the code, a node that never met a restarted node counts it with its old version once it is down, and may then drop a newly saved field (`NodeVersions.isSame`).
- By the code, `status --wait` can say ready before a restarted machine without a controller has joined.

## A fourth round, on a60d78ef

| part | finds | what held |
| --- | --- | --- |
| the core (`record4`) | 5, of which 2 lost a write. One of those came with the fix of `design/11`, which was taken back | 167,000 recorded operations under 204 faults. On idle cores about 600 signals and 35 errors were in time; on busy ones 26 signals were late, at up to 1.8 s |
| clients (`client4`) | 10, of which 9 were new since 0.5.0. None lost a saved write | about 290 cases of callbacks in three languages; 4,319 timer operations and 9,820 callbacks under faults |
| the operator's tools (`tools4`) | 3, of which 1 lost a write | 344 programs on four mixes of this code and 0.5.0; an upgrade under load and faults; backup, roll and restore at 90% of the memory |

Four more models tried to break the fixes that followed (`again4`, `core5`, `eras5`, `brim5`). They made 17 finds, and the fixes had caused 15.
Three fixes were taken back for that: the [restart beside a dead controller](bugs/restart-beside-a-dead-controller.md), the [room for opening large objects](bugs/uncounted-memory.md), and the guard on a [kept argument](bugs/kept-argument.md).
Nobody has tried to break the repairs of the others. So each round of fixes has brought new bugs that the suite missed, and this one probably has more.

At the start of this round, 282 of the 306 earlier finds' scripts held, on a busy machine. Of the 22 that showed, 21 were listed bugs and one compares speeds. Two could not judge: one for the load, and one since its proxy is now refused.
The roll from 0.5.0 passed, then and on the release's code. Of 85 mutants, 83 were caught, all but two on the earlier code. [One was missed](bugs/undoing-strands-a-waiter.md), and the run of `forgets-a-decision-early` was cut off. The tests that are tagged `long` or `root` were not run as a whole.

Five of the six repairs that had no test now have one, in `SavesBeforeSignalsTest`. `SeededTest` failed once in CI, and that was [a real bug](bugs/failed-givers-bystander.md).

Leads that nobody has followed:

- One `interrupt()` did not end its thread within 7 s, while its client joined during a cut and a drain. About 46,000 aimed signals did not repeat it.
- An HTTP result with `"@class"` gets 400 when it is sent back as an argument. A result with Kotlin's `withDefault` map, or an `Optional` with its own serializer, is refused.
- By the code, a Kotlin default that is worked out in its object reads the node's statics if it calls a method of a part or an argument.
- By the code, a `try` with a `finally` inside another `finally` can count one release of a permit twice.
- By the code, a call that has long been idle, or a callback that completes a future for each element, can still save quadratically.
- `BackupExports.beforeWrite` is outside the memory budget.
