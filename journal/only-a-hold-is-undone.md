# Only a hold is undone

**Problem.** Up to 0.4.0, a task that a holder started belonged to the hold. We promised two things of its writes: that they were
undone with the hold, and that they stayed once anybody outside the hold could know of them. The runtime guessed when a task had
"told" somebody, and whether it worked for the holder or for a stranger. Each guess was wrong somewhere. Two known bugs lost a write
(`racy-flag`, `signal-passed-on`), and two kept one that should have gone (`recheck5/04`, `task-outlives-its-hold`). Two attempts to
close the first pair [had failed](bugs/task-tells-and-is-undone.md), and about one fix in three caused a new bug.

**Why no guess can work.** A task writes, and then sets a flag. In one run only the holder reads the flag; in another a stranger does,
perhaps after the undoing. The task's steps are the same in both, so the write must stay in both.

**Decision.** A hold is what the holder and its parallel streams write. Any other task is another thread, and writes without the
monitor. An undoing still stops it, so that a retry does not run beside the first attempt's tasks. A stream differs because the holder
cannot go on before it ends, and because any step may run on the holder's own thread anyway.

## Options

| option | result |
| --- | --- |
| Better guesses | Built twice. A hook at each store made stores 70 to 150 times slower, and a loop of 5,000 turns went from 0.13 s to over 8 s |
| Every undoing is a failover of the object | Built. One dead holder failed all 1,000 waiters and 2,000 parked frames of an object shaped like Kestrel's; in place, none fails. Nine nearby tests broke, and it fixed none of five bugs of permits and stuck threads |
| Refuse a task's write during the hold | Built. It is the loud alternative, but refuses four correct programs of the differential suite, with no fault |
| Refuse a write that builds on the holder's | Built. It refuses one correct program, with no fault |
| Save when the stranger reads the flag | Not built. It needs a hook at each plain load, and the read may come after the undoing |
| Keep a task in the hold if the holder joins it | Not built. That is known only afterwards, and a joined task can set a flag too |
| **Only a hold is undone** | Chosen. The prototype, with the other rules for failed calls, removed about 1,780 lines of the runtime and added about 410. Of those, `WorkerSites` (306), `Workers` (171), `OwnCode` (121), `TaskWrites` (65) and `Homes` (37) were the guesses |

It also removes the hooks where closures are made and called, and where queues are read. Nothing was timed.

## The price

A documented promise is withdrawn, and the difference shows only when a hold fails. So `weft check-app` names the methods. The scan
for contested fields could not do that: it takes any store in a lambda for a change, and so would name each task that fills a scratch
array, which is the very code that we recommend. A small points-to analysis tells the two apart. On its sample it names all 32
methods whose tasks may write, and none of the others.

A task that writes now pays a save of its own. If it changes a field that the holder has changed, it saves the whole object, so it is
refused if the holder has a future in a saved field just then, and waits if the holder is in the middle of a sort.

A plain flag still brings no save. So a running task's latest write can go in a crash, or with the hold if it is in the holder's field,
although a thread in a data race has seen that flag. The task then fails, as any call without the monitor would.

## Wrong guesses

- The prototype no longer had a task's calls name their hold, since the task is no part of it. But only a holder's tasks may construct
  an object beside its holder. By the code, a block on a new object would then have waited for its task, and the task for the release.
  The calls name the hold again, marked as only started by it. That also stops a call that comes by way of another node.
- The prototype made `Gatherers.mapConcurrent` a task. It is a stream's step in all that matters, and is still undone.
- We expected a task that is merely handed a part to save the whole hold when it changes that. It saves only that field, unless the
  holder has changed it too.

## Two neighbours that stay limits

**Half a hold.** A call builds on a holder's write. In one run the holder waits for that call, so it must be saved and return. Another
run is the same until then, and the holder crashes. We tried three ways round it, on paper. To wait a while for the release only makes
it rarer, and [was measured](unlocked-writes.md) to stall or refuse correct programs. To save only the contested field gives a state
that never existed. To replay the call on the old state changes a result that its caller has seen.

**A change with no woven code near.** Native code has a part; in one run it reads, and in another it writes. A comparison around each
native call would not do: the code can keep the part and write later, from a thread of its own, and a change that is found can no
longer be refused. The case of a task that is handed the part could be fixed: such a task has a frame from its start, and is compared
as a call is. With entries taken out of the weaver's lists, tasks lost nine kinds of change before, and lose none now (`MissingEntriesTest`).
