# Cancels and deadlines

**Problem.** A plan that was interrupted while it queued for a lock still booked, seconds later. A killed parent left its children running, and no plan could have a deadline.

**One status, several signals.** The JDK clears the interrupt status without telling anybody, and a thread can have a cancel and several deadlines at once. Weaving every JDK wait
would miss library code. So `Signals` remembers how it left the status, and each of its methods first looks whether that has been cleared since. While one signal waits behind another, a timer looks every 10 ms.
The class is in `api`, so plain threads and the cluster share it. A thread with no cancel, deadline or child has no instance, and pays a null check at each hop and entry.

Some JDK code takes the status off for a while and puts it back, such as `CompletableFuture.join`. At first a second signal in such a wait was left to merge with the first. **That was no harmless merge.**
A cancel and then an interrupt left only the interrupt, and the plan booked. An interrupt and then a deadline left nothing once `within` had ended.

| option | flaw |
| --- | --- |
| weave those waits outside objects too | misses the JDK's own calls of them, as in a parallel stream |
| take the signal for unused if the thread's stack shows such a wait | it may have been used up just before the wait, and would then count twice |
| hold new signals back while the stack shows one (chosen) | They could not end that wait anyway, and afterwards the status tells. It misses a library's own loop of that kind, and a thread that goes from one such wait into the next during the look |

The stack is read only when the status is found off beside a cancel or a scope. Plain threads do the same. Their reads of the status are not woven, so a held signal can show 10 ms after the wait.

**A library's own wait** catches each `InterruptedException`, and interrupts itself once at the end. That restored only the last signal. After an interrupt and a deadline, nothing was left once `within` had ended.
After a deadline and then an interrupt or an inner deadline, the plan booked late.

| option | flaw |
| --- | --- |
| recognise such loops while weaving | a guess: it misses a loop whose helper puts the status back, and all plain threads |
| restore a used cancel as a cancel | the usual handler interrupts itself and then cleans up, and each lock of that would throw |
| restore every used deadline, and an interrupt if one or a cancel was used in its scope (chosen) | Code that swallows an interrupt and later restores a deadline gets both back. Its steps are those of the library's wait, and one test had pinned the loss |

A plain thread that Weft starts overrides `interrupt()`, and so follows the same rule. On any other plain thread nothing sees the status put back. `AbstractSelector.begin` looked like a hook, but the JDK skips it for a thread's own interrupt.
There the end of `within` restores outer deadlines, and refuses if an interrupt or a cancel is in doubt.

**The route** is that of interrupts, with a kind. A later interrupt of one sender used to stand for all its earlier ones, and would have swallowed a cancel that it overtook. So numbers are compared within a kind.

**The deadline's clock.** None of the three options was measured.

| option | flaw |
| --- | --- |
| a timer at the origin that sends a cancel | needs the origin to be reachable, and can land after the scope has ended |
| a cluster time | each conversion errs early, so a deadline would come sooner with every hop |
| the time left (chosen) | journeys do not count. So a member that knows the scope keeps its own time, and cluster times count what a journey takes beyond 100 ms |

**Children** travel with the parent's head, which cancels them. The head can be lost, so a child's origin also asks for the parent's end, once for each parent. Both can happen, so the child counts only the first.

**What a deadline costs.** The goal is under 3% of `peak`'s CPU. The shares are of profiles at 2,000 plans a second on starved cores, so they are rough.

| design | cost |
| --- | --- |
| unpack, update twice and pack at each hop, with timers in a tree | 1.074 against 1.049 and 1.022 CPU seconds for 1,000 plans, at 4,000 a second |
| one reading of the clock for each update, no update at an entry with nothing pending, timers in a heap | 3.6% of all samples, spread over twenty methods |
| a hop that needs nothing passes the packed numbers on unopened | 3.0% of the nodes' samples. A fifth was varints, and a fifth the timer |
| the same as bytes, with two fixed fields for the time (chosen) | 0.721 and 0.735 against 0.706, at 7,700 a second in overload |

Those runs with deadlines also fell further behind, at 7,165 and 7,528 plans a second against 7,737. Whole runs differ by more than the goal, so the rest went by the share of this code in profiles.
They were taken at 7,700 plans a second on 8 cores, with 28,500 live threads, and leave out the collector's work.

| change | result |
| --- | --- |
| a reply waits for its saves without a Java thread, as it does with no deadline (kept) | That parking had been 0.24% of the nodes' samples in a starved run. What is left is 2.1% of the nodes' and 3.1% of the clients', or 2.3% in all |
| set the timer only at the end of the batch, since of a plan's dozen stays only one is long | 2.7% of the nodes' samples, taken earlier in a run, and the timers cost no less. **Wrong guess:** that a head has left by then |

Timers are still 0.6% of the nodes' samples. Most of the rest is first touches of cold objects on a return.

**Plain objects.** No wait for a JVM monitor can be ended. Refusing `cancel` and `within` there would refuse most unit tests, so only `tryLock` always is. The others are refused
when they find the thread queueing for a shared object, and it still is 200 ms later. A shorter wait is one that a cancel on a cluster might have missed too.

**What a second review found.** A deadline cancelled its children only when `within` ended, so a child booked late while its parent was in `toFuture().join()`. And the end of
`uncancellable` cancelled the children that were forked in it, as if it were a `within`.

**A constructor under a block.** If a block or `tryLock` was an object's first use, a cancel in the constructor became a `RefusedError`. So did any other exception, since only a call's reply could carry one.
Now a reply has a kind for that. `tryLock` keeps it apart from the end of its own wait, or a cancelled constructor would pass for a busy lock.

**What a review of the first draft found.**

- An ordinary thread that failed inside `within` went on under a new ID, without its deadline.
- `firstOf`'s tasks were not woven as tasks, so nothing would have saved a child's write to its parent's object.
- A cancelled entry ran the object's constructor before it threw.
- The loop lock takes the status off a thread that parks for it, and a holder of the lock would have taken a cancel for used up (`HiddenInterrupts`).
- A thread with no scope dropped its count of used signals at a hop, so a transaction that began again could lose its cancel. Random faults seldom get there, so `CancelsTest` builds the case.

The loop lock also hid the status from another thread's `isInterrupted()`. With twelve threads at once, 78 of 1,490 that were interrupted at their start read as not interrupted for a while.
Since that method asks `HiddenInterrupts` too, none of 3,144 had, until one test run had one miss.
By reading, the status was hidden at the first look, the thread had no segment at the second, and its head had left by the third. The hidden status is now read first too. That miss was not reproduced.
The wait for a member to join again took the status off unannounced too, and now hides it in the same way. That has no test of its own.
