# What a failed call leaves

## The problem

A failed call without the monitor runs on after its caller has the error, until it is out of library code and of its handlers. Up to 0.4.0 its writes were
undone at the fence, unless a living thread might have seen or saved them. So a late store could overwrite an acknowledged write, with one ordinary crash (`core5/07`). A skipped
handler could strand a stamp or a lazy val (`core4/04`, `stuck-lazy-val`). Patches had stopped helping: one fix in three caused a new bug.

## The choice

A failed call ends as after an error in Java: its handlers run, and its writes stay. Where it cannot end so, its one object fails over, which every program must survive anyway.
Holds are still undone in place. [Undoing](../docs/internals/undoing.md#failed-calls) has the mechanism.

## The options

| option | built | result |
| --- | --- | --- |
| Throw the error at the late store | yes | [It lost data with no other writer](bugs/failed-calls-late-store.md), by cutting a call short between two stores. |
| Every undoing is a failover | yes | One dead holder failed all 1,000 waiters and 2,000 parked frames of an object shaped like Kestrel's. Nine nearby tests broke. It fixed none of `core4/01`, `core4/04`, `super-permits`, `core5/05` and `walker-fails`. |
| Refuse a write that builds on the holder's | yes | It refused one correct program of the differential suite, with no fault. |
| The error waits for the fence | no | [It misses the 5 s](bugs/lone-head.md). |
| The next access waits for the fence | no | Dead frames would close hot objects throughout a failover, and deadlock on private locks. |
| Fail over only when in doubt | chosen | None of those 3,000 fails. Four kinds of late store each lost a write before; none of ten does now. |

The price is that other threads in the object fail when a handler meets a busy field, as in `finally { active.decrementAndGet(); }` on a hot counter. The barrier sees that
the counter changes, but not that the change commutes.

## What the first draft got wrong

- It looked only before an assignment, and before the wait at the barrier. A writer can come between that look and the store. A store into a claimed part had no second look either.
- It kept one set of changed fields for each object, from its first dead frame on. While one thread was stuck there, old writes counted against every later failure. Failures are now numbered.
- It missed a read that fills half of an array and then blocks. I did too, until the script of `leads/06` showed it for a task.
- It missed the changes of a call that a crowded object had set aside.
- It claimed the parts of every object that had a dead frame, which turns the barrier on for good, and it saved for dead frames that had nothing to save. After a node's loss that would
  have been every hot object of Kestrel's. Neither happens now for a frame that was parked with nothing unsaved. The cost was reasoned, not timed.
- A thread that had ever entered a plain monitor kept a discarded object out of service, while one inside a plain `synchronized` method did not. Frames now count both.
- A wrong guess of mine: that a stuck thread's stamp should keep the object too. The test of `core5/05` has just such a thread, and a stamp has no owner who could be told apart.

## What a second reading found

All of it came from reading the code, and then from a table of ways to store.

- Six more late stores overwrote a write: by a collector, `Arrays.setAll`, `toArray`, `Properties.load`, a read whose source reads too, and into a field of a subclass of `Semaphore`.
  A look at the stuck thread's stack would find any call of the JDK's with a callback, with no list. But it cannot tell `forEach` from `setAll`, and would fail an object over for a reader.
- A write was forgotten if a holder had saved it for a paused call.
- A failed call in `computeIfAbsent` failed its object over at the next write, even if the map was a transient cache. That method stores only once, so the second look covers it.
- A skipped `finally` left a transient flag set, since a primitive leaves no mark.
- A holder's release of a running call's permit was undone though a whole save had kept it, and was kept without the rest of its hold if the borrower returned first.

## A failed call's parallel stream

A stream's workers are logical threads of their own, so they outlived a failed call without the monitor, and nobody judged their stores. The call need not even stay:
an error in its own step ends the stream for it while the workers run on. A step's frame now takes the number of its call's failure.

| option | built | result |
| --- | --- | --- |
| Fail the object over whenever such a call fails | no | A stream that only reads would fail everybody there. |
| Kill the workers, or refuse each step from the failure on | no | It would cut short a stream that a handler runs. And a lapsed voucher is no death yet. |
| Suspect the steps with the call, and refuse those that come after it or its body has gone | chosen | `ObjectFailoverTest.norDoesAStep*` |

That left [three gaps](bugs/failed-calls-stream.md): calls to other objects, functions with no wrapper, and the JDK's own stores.

| option | built | result |
| --- | --- | --- |
| Count the call as not ended while it is in the stream | no | It is out of the stream as soon as its own step throws. Made to wait, it would keep its locks and its caller's error for as long as a worker is stuck. Nor does failing one object over stop a call to another. |
| Wrap every function of every stream | no | It costs each sequential stream, and misses collectors, spliterators and `compareTo`. |
| Refuse a late step's calls | no | It misses a call that is under way, perhaps on another node. |
| Patch `CountedCompleter` at the first parallel stream | no | That takes an agent, which slows every switch of a virtual thread. |
| Patch it at the start, and bind a worker to the call's thread once it uses another object | chosen | Of 24 cases, 23 lost a write before, and none does now. An ordinary call pays a test of one static flag, and one of a lazy part. |

A worker that stays in the call's object is still not killed, so a handler's stream runs to its end. The price is that a stream whose functions have no wrapper, such as
those that only compute, can fail its object over though it only reads. That takes a failed call that has got at a part, and a write to that field or the call's leaving while a worker runs.

My first patch changed nothing, and said nothing: `andThen` of two `transformingMethodBodies` with different filters transformed no method. The patch now checks that it has placed both hooks.

## What stays a limit

**A handler around a failed hold (`handler-outside-the-block`).** A fix of the usual case [lost writes, and was taken back](bugs/handler-outside-the-block.md). A dead thread's exit releases nothing, so a `finally` around the block still writes as the holder, and is undone.
That leaves the last save, as a failover or a crash would. We first took it for a bug, but no way of keeping the write is right:

| way | why not |
| --- | --- |
| Release at the exit, as Java does | It saves a failed hold. |
| Undo the hold at the exit, or keep the fields that only the handler has changed | Local variables carry the hold's work out. If the block takes a job from `todo` and the handler adds it to `done`, the job ends in both. Neither Java nor a crash leaves that. A handler that only counts can depend on the hold too, by a flag. |
| Fail the object over | It leaves the same state, and fails the other threads too. |

A second reader found no way round that either. A counter that was raised before the block stays raised, but so it does after a crash.

**A stage that runs on the holder's thread.** It has since been [made to save as a task does](bugs/strangers-stage-in-a-hold.md). The first argument was that keeping its writes would save half of each hold that calls a listener. That is wrong: a stage has a wrapper, and a listener has none.
The limit stands for the handler's reason. The future's value carries the hold's work into the stage, so even a write to a field of the stage's own cannot be kept by itself.

| way | why not |
| --- | --- |
| Keep the fields that only the stage has changed | The job ends in both lists. |
| Save the whole hold when the stage ends | A stage that takes the monitor would split a hold whose fields change only under the monitor. |
| Run the stage on another thread | It hangs if it takes the monitor, which Java lets it do. |
| Run it after the release, or hold back its waiters | It hangs a holder that waits for the stage or for one of them. |

**A constructor whose thread fails (`threads/11`).** Its node can die just before or just after its call takes effect elsewhere. The new object has no record in either run, so it is constructed again in both.
A record written before the call doesn't tell the two runs apart either. It only swaps the repeat for an object that can never be used.

Once another object has called back and written to the new one, that write is acknowledged. I looked for something better than keeping the half-made object:

| way | why not |
| --- | --- |
| Construct it again | It loses that write, or repeats it. |
| Let the constructor go on | Its call has no reply to go on with, and its node may be gone. |
| Refuse the callback | It refuses every `registry.add(this)` that numbers its member, with no fault. |
| Refuse later uses | The acknowledged write could never be read. |

Plain Java leaves the same object when a constructor gives `this` away and then fails.

**Transient fields in a full heap.** With more transient data than heap, the node must drop some or end. Nothing shows whether a field is a cache or a count, and such data need not be
serialisable, so it cannot go to disk. Keeping only the objects with small or zero fields has no bound either, since their number has none.

## The cost at a kill

With these rules and the vouchers, `peak --rate 7700 --kill-node` on 12 cores recovered more slowly. In three runs each, the slowest error took 0.9, 1.1 and 1.7 s at 1dbe7fa0, and
1.8, 2.1 and 2.3 s at e491af32. We suspected the claiming of parts beside a dead frame, and the vouchers' scans. Neither was among the 60 busiest methods of a
profile of the 2.5 s after an eviction, with 4 nodes at 2,000 plans/s on 4 cores. Its deoptimisations showed this, in one run each:

| deoptimisations on the three survivors | 1dbe7fa0 | 8b113c44 | e91b853a | remedy |
| --- | --- | --- | --- | --- |
| in the handler of `Invoker.run`, where it asks whether the thread is dead | | 22,134 | | the handler is a method that is never inlined |
| in `BarrierHooks.reading`, which met an unloaded class | | 1,414 | | `ProtocolClasses` initialises the barrier's classes too |
| most in any other method | 4 | 25 | 16 | |

Cancels had taught the compiler that a thread in that handler is alive. A parked frame keeps its compiled code when the method is compiled again, so each
frame took the trap by itself. `Invoker.run` had 80 of 1,071 samples, more than any other method. **A branch that only a fault takes must stay out of methods that are on a parked stack.**

`LaterChanges` also makes its table of 512 bytes only at the first change. Those cores were saturated, so the runs say nothing about times: the slowest errors took 4.2, 1.9 and 4.5 s.

On 12 cores of an otherwise idle machine, the remedies brought the slowest error back: 1.8, 1.7 and 1.4 s at 1abddf41, against 2.6, 1.7 and 1.1 s at 1dbe7fa0, in turn.
**They did not bring back the p99.** It was 81, 104 and 383 ms at e491af32, against 46, 59 and 72; and 78, 126 and 83 ms at 1abddf41, against 369, 36 and 36. The host was busy in half of those runs, most of all in that of 369.
That figure leaves out the 10 s after the kill, and the CPU of a plan is level. So look for a periodic stall, such as the renewal of 27,000 parked threads' vouchers. That guess is untested.
