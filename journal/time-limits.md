# Keeping the time limits on cold, busy nodes

Figures are single runs of `weft check --root --nodes 8 --rate 2000 --live 5000` on 12 vCPUs of a busy machine.

## Interrupts

The slowest took 1.2 s, at the first mass death. The guess was that killing thousands of threads blocked the loop. A probe
thread showed otherwise: the loop turned every 10 to 200 ms, but ran one thread a turn, and an interrupted head queued
behind 100 to 160 holders of contended locks. Helpers served only the ordinary queue. A queue of their own brought the
slowest interrupt at that death to 0.33 s.

What remains is a shortage of cores. In those seconds the compiler threads took about half of all CPU time.

## Failure errors

Each wait had its own limit: 3 s to find an owner, 4 s for a save, none for a cold node's queue. After a power cut they
added up to 7.5 s. A caller cannot put one limit on every call, since only the callee knows whether it waits for the
application. Having callees report on every long call would tax the ordinary path, so only calls that are delayed, or made
in the seconds after a fault, are timed.

The first version took any wait that was not for a save, for service or for a turn to be the application's. Calls to one
object then took up to 10.6 s and returned. It now asks for evidence that application code runs.

An independent check saw 6.8 s under short pauses. A node that thawed just as it was evicted got one more grant, so the
barrier waited a further 2.75 s, and the next pause struck the threads that were still queued.

## Short pauses, again and again

The simulation timed only threads with a frame on a lost process, from the latest fault. With repeated pauses added, and
probes timed from their start, 31 of 10,000 seeds failed; in some of them the probe had also counted a wait in `Weft.start`.
There were three real causes.

| cause | fix |
| --- | --- |
| A call that left before the first sign of trouble was not timed, and each brief thaw restarted its callee's 4 s of silence | at the first sign, calls of the last 1.5 s are timed too |
| A callee held a call for want of an owner or a save, which its caller could not see | the callee tells it |
| A call within a node was never timed: 3 s for its shard, then 4 s for its save | it is timed like any other |

The first two left 21 late probes in 20,000 seeds, and the third none. Timing all outstanding calls at the first sign was
weighed and not built: a call that has slept for 3 s would fail at a pause of 1 s. Asking about every call that lasts a
second would about double the messages at `peak`.

An outside check then saw chains of calls fail after 5.2 to 5.9 s. A callee lifted its caller's deadline when it called on,
so the only deadline lay with a member in between, which could freeze or lose power. The deadline now stays with the first
caller until the head shows progress. Watching each visit on its own member was tried on paper: a chain that comes back
through a member that the chase had skipped would have had nobody to vouch for it. A flag that travels with the head has no
such gap. The price is that a chain which faults hold up for 4 s in all now fails, though each hop might have got through.

Seed 65480 was blamed on silence being counted in running time, but pauses did count. The thawed caller read bytes that
its callee had sent before it died, and took them for a sign of life.

Deadlines could also fail healthy calls: those that waited for another thread's busy constructor, those in a long ready
queue, and those whose reply had arrived. A queue is now an excuse, but not for a call that a fault has already delayed or
on a node that has just joined, or the 7.5 s after a power cut would be back.

## Waits that gave no sign

With chains among the probes, 6 of 100,000 seeds had one that took over 5 s. Lowering the limit to 4.5 s in a scratch copy
showed the last three causes below, which would have been rarer.

| cause | fix |
| --- | --- |
| A callee that could send but not hear kept probing, and its caller took that for life | a frame counts only if it acknowledges something |
| A pause of under 1.25 s ends before a caller's probe is overdue, and several add up | the node says that it was paused |
| A thread waited for its own member's lease before its call left | that is a sign |
| Under packet loss, five steps in two seconds passed for a loop in the application | steps count only if they are close together |
| A call returned in time, and then waited 4 s more for its saves | that wait is part of every call, not only of a timed one |
| A write to an object on loan waited unseen for its primary | that is a sign |

The first version sent the notice of a pause even without a lease. That restarted the callers' 4 s of silence, and 2 of
300,000 seeds had a late error. Holding back the vouching as well failed sleeping threads, so only the notice waits for the
lease. One more seed had a caller that gave up its incarnation 0.1 s before it would have reported its dead callee.

Looking back 2 s instead of 1.5 s then failed the differential suite's deep recursions on a busy machine. A chain that keeps
calling always has a call of just that age, and a stall of 1.8 s left it 0.16 s of margin in one trace. Such a call now gets up
to 0.5 s more. Two earlier guesses were real gaps but not shown to be the cause: unwinding counted as no progress, and a
head that was away at each tick was never vouched for.

Overload alone also failed threads: five plans, with `peak` at 4,500 a second on four cores. Evidence of queueing was kept
by each member, and a chain that queued a little at each of 15 hops never had enough on one. Letting an overloaded member
vouch at once would cost several messages a hop, just when there is no time for them. Instead each member adds up the time
for which it has been told of overload, which costs one message a tick.

## A chain that loses two nodes in turn

Only a node's caller knows that it is in a chain. An outside check saw an error after 5.7 s: a node froze, its caller was killed
1.9 s later, and the controllers evicted neither in time. The origin's wait had begun again with the second fault.

| option | verdict |
| --- | --- |
| Tell the origin the footprint of every call that lasts 0.5 s | It closes every case, but about doubles the messages at `peak` |
| Time and chase all calls to a silent callee | Several messages a thread, also when the silence is overload |
| The caller tells the origin of a silence after 1 s, and takes that back | Built. It costs nothing while callees answer, and fails no thread that a healthy caller would keep |

A caller can be lost before it tells, so calls older than 4 s also give up after 3.25 s of silence: the 0.75 s before a probe, and
a lease. In the scenario `chain_lost_in_turn`, 18 of 300 seeds were late before, and 0 of 600 after.

This replaced a rule that a member without a lease waits only 2 s. Such a member sends no probes, and a large cluster's links are
quiet for 1.5 s, so a lapse of 0.5 s failed healthy calls: in 8 of 12 seeds of `short_lapse`, and in 0 of 24 without the rule.

Three gaps remain. Each needs a second fault in the chain, and controllers that cannot evict.

| case | late, in variants of that scenario |
| --- | --- |
| The caller is frozen again and again, and never runs for the second that it needs to notice | 12 of 600 seeds; the slowest 6.6 s |
| Above 32 members the caller notices only after 1.8 s, and the patience stays 4 s | 1 of 200 seeds at 36 nodes; 5.2 s |
| Three nodes of a chain are lost, each within a second of its callee | not tried |

A caller could close the first by doubting all its callees whenever it thaws. But then one stall of a whole machine would have
thousands of threads fail unless their doubts were withdrawn within a second or two, so it was not built.

## A callback that passed for a reply

A call that is due is spared if its reply has come and its thread only waits for its turn. In seed 78517 of 100,000 at 5494a6d, the
head had come back to the origin in a callback, and was woken 19 µs before the deadline's tick. That passed for a reply, so the
call lost its deadline and had no error after 5 s. The check now also asks that the call itself has its reply, and with
that all 100,000 seeds passed.

## A complaint from the past

Simulation seed 50850 evicted a healthy node 5 s after the last fault had healed, on complaints that had only just arrived.
A complaint now counts only when it is
repeated, as a true one is every 250 ms and one that TCP has held back is not.

## A convoy, and one thread a turn

The calls of 10 s had a cause of their own. Loading an object looked its type up with `computeIfAbsent`, which can take a
JVM monitor even for a hit. Each virtual thread that blocked there needed a trip through a long ready queue to go on.

Withholding helpers when cores are short then showed that a cold loop's turn uses up its whole batch, so that one ready
thread ran for each turn. On two cores the queues passed 4 s. The calls that failed their deadline raised the fence, which
counted as trouble, so the failures fed themselves. Timing now ends 10 s after the last real sign of a fault.
