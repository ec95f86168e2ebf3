# Writes made without the monitor

**Problem.** A holder pops a stack, and a call without the monitor pushes onto what is left. We wanted three things: to undo
the pop if the holder fails, to save the push when its call returns, and not to make that call wait. No algorithm gives all three.
Merging the two threads' changes hid the choice, and then made it with a 1 s timer. It had about ten lost-write bugs, and each new check found another.

## Which wish to give up

Two rules were built as prototypes and run on 4 shared cores, once each. Holders stayed up to 6 s.

| program | merging | shared fate: wait up to 4 s | save the object whole |
| --- | --- | --- | --- |
| note "cancelled" in a queue, then interrupt | 89 ms | refused | 35 ms |
| `List.copyOf(events)` as a status | 22 ms | refused | 68 ms |
| a cache that both fill | 39 ms | refused | 25 ms |
| a holder takes 3 from a blocking queue | 1,084 ms | refused | 52 ms |
| a holder joins a thread that calls back | refused | refused | 105 ms |
| `putIfAbsent` finds an undone holder's value | **key lost** | fails | kept |
| a push after an undone holder emptied the stack | **two elements lost** | fails | kept |
| `items.toString()` beside a holder that is undone | hold undone | the reader fails | **half the hold stays** |
| a parallel stream of 2,000 under the monitor | 3.4 to 4.5 s | 0.2 to 0.3 s | 1.7 to 3.5 s |

Shared fate is safe but stops correct programs: a consumer waits for any producer, which is no edge that the runtime sees, so a
timer comes back. Under the whole save, a user who wants to wait writes `synchronized`; under shared fate, one who wants not to has no remedy.
We chose the whole save, and mended its last two rows.

| not built | why |
| --- | --- |
| Each concurrent operation is its own release | Tears `if (booked.add(id)) free -= n` with no second thread at all |
| Log operations and replay them | They take lambdas, and have returned results that callers saw |
| No undo | Every failure leaves half a hold, in fully synchronised classes too |
| The runtime's own collections | They tell who wrote what, but not what to do when a push builds on a pop |

## Telling a reader from a writer

| option | why not |
| --- | --- |
| Marks on fields | Iterating and changing look alike. This was the prototype's `toString` row |
| Comparing before and after | Misses `putIfAbsent` and any store of the same value, and cannot say whose a change is while the holder runs |
| Proving methods pure at weaving time | Jackson reflects, and every `toString` writes to some buffer |
| Watching every call without the monitor | A table look-up for each store of a route search, even with no holder there |

Chosen: the write barrier reports changed objects only beside a holder, and one pass at the end says which were parts. The price is
a save when a holder arrives beside a running call. The holder is watched too while a call has an unsaved change. Without that, a holder that polls
an `AtomicBoolean` would be cut by the call that sets it. The flow analysis of local variables (297 lines) went: a report names the object, however the code got it.

An assigned value is recorded at the store, since the holder may overwrite the field before the call saves.

## Tasks

Running a holder's parallel stream sequentially would have been safe at no cost in code, but would end the fan-out of remote calls. A frame
for every element makes a read-only stream pay several lock operations each. So a stream's functions only carry their giver, and enter
a frame at their first change. Wrapping the stream's spliterator would have cost less still, but comparators, combiners and stages after a sort run outside it.

### A worker that serves strangers

This design was later given up: [only a hold is undone](only-a-hold-is-undone.md).

At first a thread that a holder started was its task in all that it did, and only work that came as a future or through the JDK's executors
left the hold. A bare lambda in a worker's queue was undone after its sender had seen it end. Three holds were torn in the other
direction. All four came from knowing tasks one hand-over at a time, with "the hold's" as the default.

| option | why not |
| --- | --- |
| A task saves whole before it signals anything | Complete, and the least code. But a latch or a log line in a task would tear each hold |
| Fail, or save for, whoever hears from a task | A thread that only watches the task looks just like one that asked it |
| A task leaves the hold at its first lock or volatile read | Loggers and caches take them |
| Each lambda captures its maker's hold | It changes the shape of saved lambdas, and costs every holder for each one |
| Mark each function when it is stored in the heap | A weak table entry for each, in every process |
| Leave the hold for good at the first unknown function | A library's or the state's own pure functions would tear holds |
| **Check a closure where it is called, and run an unknown one outside the hold** | Chosen: a wrong answer matters only if that closure writes, and then only keeps too much |

Data is another matter. A worker that reads a request from a volatile field and sets `done` is, instruction for instruction, a task that reads
a setting and reports progress, and the rule says that one is undone. So only consuming a job counts: from a queue, a mailbox or a server's socket. It counts only in the application's own code, since
Jackson's buffer pool and connection pools are concurrent queues too. A queue that the holder made and alone fills keeps its workers in the hold.

`HoldersTasksTest` has 17 ways for a stranger's work to arrive, and 10 for the hold's own.

Leaving libraries out was wrong. Twelve more ways (`LibrariesTasksTest`) each lost the stranger's write: Guava's `takeUninterruptibly`, a library's
ring buffer and its worker, a publisher's consumer, a line from a socket, walking a queue and removing afterwards, and a `join` that helped with a stranger's stream. We had guessed that a
`join` helps only with its own subtasks, but it runs whatever the thief of one has queued. Two of the fixes turn the default round, so that
they need no list: a library's task, and whatever runs inside a fork/join wait, is outside the hold unless it shows that it is the hold's.
A library's queue now counts unless its class is named as a pool or a cache; Guava's cache polls one on most reads.

Counting more takes showed that a `CopyOnWriteArraySet` in the state passed for a stranger's collection: its only field is final, so the claim is
on the list behind it. The seeded cases found that in 1 of 1,000.

## What it costs

One run each on a machine that was heavily loaded, so only the orders of magnitude count. The large object has 300,000 entries, and its holder has changed one.

| | merging | the rule |
| --- | --- | --- |
| a parallel stream of 2,000 stores under the monitor | 660 ms | 23 ms |
| `hits++` beside the large object's holder | 2.0 s | 0.3 s |
| adding to a small queue there | 2.5 s | 1.4 s; 4.1 s before it compared only the fields that the call had used |
| a `toString` there | 0.5 s | 0.4 s |

Parallel streams were slow at first. These are medians of 30 calls (10 for the range) on one node with 4 cores of a loaded machine, in ms:

| | plain Java | merging | reflective proxies | generated wrappers, and a walk only after a change | pure lambdas unwrapped too |
| --- | --- | --- | --- | --- | --- |
| a sum over 100,000 parts | 0.13 | 7.3 | 19 | 2.6 | 1.0 |
| its first call | 15 | 95 | 264 | 265 | 215 |
| arithmetic over a range of 20 million | 8.3 | 13 | 322 | 131 | 9.6 |

The first call claims every part. Sparing it that would let a function that was attached before the stream turned parallel change parts unseen.

Patching a number into the saved bytes would make the counter's save cheap, and was not built.

## Wrong guesses with the rule

- *That walking an object's frames is rare.* A method that takes the monitor in a block is a call without it before and after. Each hold then
  walked a hot object's 2,300 parked frames, which took 45% of its node on 100 machines. The object now lists its few unsettled frames, and a watch begins at the first mark.
- *That an iterator changes the collection that was saved.* A `HashSet`'s changes the map inside it, which no saved state names.
- *That tasks need no mark until a holder has started one.* A worker that a later holder started ran an earlier task as its own, and an acknowledged
  write was undone. Every task that another thread may pick up is now marked; the cost was not measured. Reading that mark as "in a task, but not forked" then took
  a holder's parallel streams out of its hold, if the holder was itself a task.
- *That an undone task may be refused every store.* Its handler could then not even complete a future. Only changes to parts are refused.
- *That a snapshot may use locks.* A stopped thread held a `Properties`' monitor, whose `forEach` the codec called. The same goes for the runtime's own monitors, which are spin locks now.
- *That the stack probe was cheap.* It ran at each call after a thread's 256th without parking, and was 59% of a loop of calls within one node. Such a thread now yields instead.

## Wrong guesses while merging

Each was a wrong answer to "whose change is this?", which the rule no longer asks of bytes.

- *That comparing finds every write.* One that repeats the holder's changes nothing, and was undone with the holder. Woven
  stores report their place. A hook on every store was rejected, unmeasured, since it would put a call into each tight loop.
- *That an object which was never saved can be left out.* Holder and call both ran `computeIfAbsent(key, …).add(x)`, and
  the call's element went with the holder's new list. A change to such an object waits for the release.
- *That the later of two writes can always stand.* In a ring, the call's index counted the holder's element, which was left
  out. That pattern waits too. A plain counter still keeps an undone holder's step, since nothing tells it from a blind write.
- *That the holder's changes stay under the fields that it used.* A call moved a changed object to another field, where
  the undoing did not look. `RandomOverlapTest` found it at seed 471, and at seed 5292 the same for a link that a call had cut.
- *That a blocked call has nothing unsaved.* One that queued to save a change made through an old local variable was
  spared by an undoing, which erased the change. `BusyOverlapTest` lost an acknowledged write that way.
- *That reflection may mark every field.* A field updater then saved all of the holder's writes.
- *That a note may lack what cannot be written.* While a holder had an unsavable value in the state, the note covered only
  saved objects. A call added to a queue that the holder had made, found no change, and was acknowledged.
  `BusyOverlapTest` lost a write that way, after many runs that had passed.
- *That an unchanged field has no unsaved change.* A call added to a queue, and the holder took the element out before the
  call saved. The queue equalled its saved self, and the element went with the holder's undoing. `BusyTakersTest` lost
  dozens of 4,000 writes in one round. No earlier test had let anyone take anything out.
- *That a blocking call has made its change before it blocks.* `offer` with a timeout adds after the frame's save, and the
  holder can take the element before the frame runs again. `BusyTakersTest` lost one write that way, in one of three runs on
  two cores. So did a helper method that called another object and then added.
- *That an atomic is one more place where the later value can stand.* A push onto a stack in an `AtomicReference` saved the
  holder's emptying of it, and an outside check lost 411 acknowledged pushes in 25 s. Such an update waits for the release.
  If the holder stays for over a second, the loss remains.
- *That queues grow only at the end.* A push on a deque passed for a reordering, so after a second it saved the holder's pop.
  A deque is lined up from its other end too.
- *That a blocking call can change only a field's own queue.* A `put` into a queue in a plain map came between the frame's
  save and its next note, and was never saved.
