# Getting through a node's kill at peak load

**Problem.** At `peak`, killing one node of eight fails about 20,000 threads, with some 110,000 frames on the survivors.
Release 0.1.0 then did next to nothing for 10 s, and errors took up to 24 s. Figures are single runs on 12 cores of a shared
machine, unless they say otherwise.

## What the profile showed

A third of a node's CPU went to the JIT, and 7% to deoptimising. No handler and no "is it dead?" branch had ever run, so
the compiler had left them all out. Each parked frame fell back to the interpreter, and every hot method was compiled again.

| tried | frames deoptimised on one node | slowest error | cost when nothing fails |
| --- | --- | --- | --- |
| trap limits of 0 | as before: unused handlers are pruned by another rule | 25 s | |
| and handlers always compiled | 1,900, all at one lambda that had never been linked | 13 s | 12% of `plan` |
| handlers only | over 30,000, at five places | 18 s | |
| and parked methods as thin shells around steps compiled apart | about 800 | 10 to 13 s | none seen |
| with working admission (below), trap limits of 0 | about 20 | 1.1 s | 12% |
| with working admission, trap limits of 1 | about 120 | 1.0 s | none seen |

The rows are in the order tried, and the collector and the fence changed along the way, so only the count of frames compares
cleanly. The last is kept. Considered and not built: rehearsing deaths at start-up, which cannot cover the save tracker, loans and routes.

## Admission took three tries

1. A rate that fell by a fifth at each warning and rose by 2% every 10 ms. The deaths themselves caused warnings, so it fell
   to 3,000 a second, and then overshot to 45,000.
2. A pause at each warning, and a cap at a multiple of the usual rate. Right, but the warning was judged from each call's
   own wait, and any interrupted or urgent call, which skips the queue, reset it. Calls waited 500 ms with no warning.
3. The same, judged from the age of the ready queue's head.

## A hot object on loan

After the kill, primaries are rebalanced. A hot facility always has parked frames, so it never goes home, and each of its
writes took a round trip under the lock. 6,000 threads drained at 300 a second. Loan writes now overlap.

## Result

Three runs of each in turn, on 16 cores of an otherwise idle machine:

| | 37fb7ee | 459b90a |
| --- | --- | --- |
| p99, ms | 7,696 to 18,334 | 54 to 56 |
| slowest error, s | 4.2 to 18.2 | 0.6 to 0.9 |
| back to full rate, s | not within 16 | 5.5 to 6.9 |
| violations | 54 to 605 | 0 |

A second collector thread and less inlining then brought p99 to 19-39 ms in three runs, all held; four threads gave 23-32.
Cancels' p99 was 16 to 20 ms in those, and is 50 to 59 at d37cfc0. In between, the scheduler changed twice and the warm-up was
5 s shorter; which of these did it is not known.

## On six cores

Once six cores carried the load, a kill made cancels take 230 to 360 ms. Timing each task of the loop showed three stalls of
60 to 180 ms: the new view, the search for young calls to chase, and the review of the dead once the barrier ended. Each was
only about 30 ms of CPU. In the 4 s after the kill the compilers had 46% of the nodes' CPU, for some 70 deoptimised methods
and the paths of failure, so a loop got a quarter of a core.

Single runs with a window of 18 s, on a machine that other work shared:

| | slowest cancel, ms | slowest error, s | back to full rate, s |
| --- | --- | --- | --- |
| before (two runs, both instrumented) | 361, 322 | 2.6, 3.4 | not within 12 |
| the optimising compiler at nice 10, set by hand before the kill | 235 | 0.9 | 7.5 |
| set by the process once it is warm, and the last two passes in slices | 109 | 1.0 | 9.3 |

The compiler keeps its rank until then because a cold process on full cores would otherwise stay cold.

Wrong guess: that the kernel's scheduling set the latency on so few cores. Shorter slices, `SCHED_BATCH` and other gaps
between batches all stayed within the noise, and no gap at all was worse (p50 45 to 56 ms against 38 to 42). The load on the
machine's other cores mattered more than any of them: the same cluster went from a p50 of 37 ms to 25 when that eased.

The first slices had no bound. Each new fence puts the resting dead back, so a busy member might never have finished a pass,
and would then have been evicted. That was found by reading; a pass is now finished in one go after 200 ms.

## What did not shorten the tail

On 10 cores of a quiet machine p99 is 41 to 46 ms before the kill, and the seconds after the excused ten take it over 50. About 200 of the optimising
compiler's compilations after a kill are first ones, so no limit on traps prevents them.

| tried | result |
| --- | --- |
| `SCHED_IDLE` for that compiler | failed |
| compiling eagerly; higher thresholds | no gain |
| trap limits of 0 | its time fell from 8.1 to 4.6 s, but `plan` lost 6% |
| the JDK's own limits on inlining | its time rose from 9.8 to 13.6 s |
| half the gap between batches, and a quarter of that between commits | p50 fell by 2 to 4 ms, for 3 to 6% more CPU; p99 no better |
| records that gather for 5 ms; the compiler ranked low from the start; running without counters while it has a queue | within the noise, in two runs each |
| keeping 48 named methods from being inlined | p99 52 and 140 ms against 54 to 108: undecided |

One trap for measurements: such a guest takes all disk interrupts on its last core. Of four clusters side by side, the one on that core had the worst tail before the kill in five rounds of six.

## The last failure error comes late

At `peak` on 10 cores the slowest error after a kill takes 1 to 5 s, where e66fb7b took 0.6. We guessed at the shorter slices of the eviction's scan, and were wrong.
With 600,000 objects, nine runs each, the slowest error was 1.0 to 4.7 s with them, and 1.2 to 5.2 s without: two of those were over the limit.

The 18 times lie in groups near 1, 2, 3.5 and 5 s. That suggests a thread which waits out `ExpectedNotices.LATE_NANOS`, 1.5 s, up to three times. An outside check's
one late error also had 1.5 s that nothing explained. This is not confirmed.

## A collapse on full cores

**Problem.** Once records travelled with the thread, a kill at `peak` on 8 cores gave 4,042 to 29,019 late errors, and shards stayed closed for 7 to 10 s.
Clearing was blamed, since it was new. **That was wrong.** A trace of each member showed the shards cleared after 1.6 s. The barrier was what took 7 s.

| s after the kill | on a survivor |
| --- | --- |
| 0.1 to 0.4 | The view and the look for records to rescue stall the loop for 60 to 160 ms each. |
| 0.2 to 2.4 | The search for the dead gets 2 ms of each batch, and a batch takes 60 to 100 ms. The carrier has a third of a core. |
| 1.7 to 2.2 | The quicker nodes are idle, each with 9,000 dead threads that wait until the slowest has noticed the fence. |
| 2.2 on | Those are listed as stuck. Each change of a list is a view, and each view has every member go through all its dead: 60 views a second, at 10 to 50 ms each. Leases lapse. |
| 3 on | The retries find the shards closed, and fail after 3 s in their turn. |

So any change that made the slowest node need 2 s would have done this. The runs below are single ones, in the order tried, on 8 cores of a busy machine and with a profiler.
They are not comparable in CPU, which varied by a third with the machine's other load.

| | barrier ends, s | slowest error, s | late errors | most listed on a node |
| --- | --- | --- | --- | --- |
| before | 7.4 | 14.2 | 8,722 | 7,186 |
| the search goes ahead of ready threads; lists are paced; those that wait for others get their 2 s from the fence's being noticed | 11.4 | 12.2 | 19,921 | 10,302 |
| nobody is listed while the crowd moves, and a changed list has only its own threads looked at | 3.5 | 4.8 | 0 | 195 |
| a lone dead holder's object is dropped; the rescue is sliced; [thrifty compiling](compiling.md) | 2.5 | 2.2 | 0 | 1 |
| with slices that do not grow, other speed work, and no profiler | 2.2 | 1.9 | 0 | 0 |

That last run had no violation, but did not hold the rate. Its p99 was 150 to 300 ms before the kill, and the backlog was not gone 24 s after it. Every node's carrier ran or waited for a core all that time, so admission was not the limit.

The second row taught that a few dozen listed threads are enough for a storm of views. An earlier attempt gave every thread 20 s while more than 512 unwound.
`Crowd` has no such size: each thread that stops earns the rest 4 ms, so the wait is bounded by the work done, and a stuck thread is listed 0.6 s after its crowd has gone.

**Retries passed for idle threads.** The origin took the failed off its live threads, but not off the nodes' counts of idle ones. So all 19,000 retries were let in at once.

**Undoing cost more than dying.** Restoring 19,000 shipments took 3.1 s of CPU, at 160 µs each in cold code. Nobody else was in them, and they would have left the heap a moment later.
Dropping them leaves 0.8 s, for the quotes that have other waiters.

### What a kill still costs

The cluster must do 77,000 plans and 19,000 retries in the 10 s. About 3.5 s go to the failure itself, so it needs 1.8 times the usual rate afterwards. Each half second less would save 7% of the cores.

| in the first 4.5 s, on 8 cores | CPU, s |
| --- | --- |
| the quick compiler: 1,400 methods on each node, nearly all for the first time, and 45% of them twice | 4.7 |
| the optimising compiler, at its low rank | 5 |
| running 70,000 dead segments out of their frames | 2.2 |
| declaring them dead, at 14 µs each | 1.0 |
| polling them, and the notices and answers | 1.8 |
| undoing | 0.8 |
| new copies | 0.7 |

Not built: taking unwound frames without handlers off their objects with no Java thread. It would save about 1.5 s of the 2.2, but repeats what five layers of the call path do on their way out.

### Interrupts around the kill

Runs with the changes above had 0 to 3 late ones, all in the first second, at up to 425 ms. A trace of one at 214 ms had no single cause: its head was on its way between two nodes, and each hop waited 20 to 120 ms
for a carrier that shared its core with the quick compiler. The slices that go first no longer grow with their pass's age, for that reason.

## What spoils the tail after the excused ten seconds

We listed each quarter second in which plans were slow, beside the threads that had run in it. These are runs on 6 cores at 6,000 to 7,000 plans a second, with [a rehearsal](rehearsal.md) or without.

| cause | when | slow plans' way back, ms | remedy |
| --- | --- | --- | --- |
| hand-overs that even out the primaries | 9 to 12 s after the kill, in each of four runs | 107 to 156 | none are made, see below |
| every shard reports its rate | once, 40 s after the load began | 58 to 203 | they share one epoch |
| a node's concurrent collection | every few seconds | 26 to 60; over 100 with two or three at once | see [the heap](heap.md) |

The usual way back took 10 to 15 ms. New copies and the loans that follow a hand-over did not show.

**The hand-overs gained nothing.** A lost node's 8 shards go to its four partners, which then have 10 each, while three nodes have 8. Three hand-overs made that 10 and six of 9.
The heaviest node was as heavy as before. So while a node is absent, a spread of two is left alone if the heaviest has no more than the mean, rounded up.
To put the hand-overs off for a minute would have hidden them only from the benchmark. The first version of the rule also applied to the logs of 0.3 and 0.4, whose replay it would have changed. A review caught that.

**Waiting for a tick.** Newcomers give a contended, borrowed object 50 ms to go home. Nothing woke them when it had gone, or when that time was over, but the tick of 100 ms. That was found by reading, and its share of the stall was not measured.

**The controllers at rest** take 0.11 cores, in about 600 wake-ups a second on cold caches. Over a third is Ratis's heartbeats, with gRPC and TLS. Two needless looks at the voters were a tenth, and are gone.

With the rehearsal and that rule, one run at 7,700 a second on 6 cores of a busy machine had no violation, and its slowest error took 1.7 s. Its backlog was gone 7.3 s after the kill. It did not hold the rate:
p50 was 54 ms before the kill and 52 after, and p99 was 237 ms. All but one of its slow quarter seconds had a collection in it, or work on the log's files.
