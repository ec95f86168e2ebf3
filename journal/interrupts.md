# Finding the head

## The problem

An interrupt used to go to the origin and follow the calls. That is up to ten hops, and stalls behind any paused member, so an
interrupt with no answer after 40 ms went to every member. At 400 nodes under load about half did. A client's machine then
sent 19,000 to 24,000 packets a second at 2,000 plans a second, and at 7,700 offered, 790 interrupts were late with no fault.
At 4,000 nodes a sender could have broadcast 225 a second, against the 770 cancels of one region.

## Options

A message costs about 0.25 ms of machine CPU there, and a plan has 18 ms for its 25. These were weighed, not all built.

| option | extra messages a plan | verdict |
| --- | --- | --- |
| Report every hop | about 16 | far too dear |
| Report to the origin only | 1 | the origin may be the paused one |
| Report to the origin and a hashed node | 2 | the first report buys nothing: heartbeats tell the origin within a second anyway |
| Report to one hashed node | 1 | **chosen**, with a broadcast behind it. One fault can take both it and a caller, if they share a machine: 8% of chains on 100 machines |
| The same, and in that case to a second node | about 1.1 | built first; see below |
| Report only when a caller falls silent | 0 | noticing silence within 200 ms takes more probes than the reports it saves |
| Widen the search until it finds the head | 0 | it is the broadcast again, for each interrupt of a paused head |

A head reports after 60 ms. That leaves time for the report, the copy and one search within 200 ms.

Reports are retracted rather than left to expire. Expiry needs either refreshes, which cost messages while nothing happens, or
tracker memory for every plan of the last half minute. A retraction rides with the next report to the same tracker.

## The first search fed itself

The first version searched after 40 ms and again after 100 ms, each time at the origin and all 16 candidates, and a tracker passed
each copy to the whole chain. We guessed that one interrupt in ten would be that slow. It passed the simulation, and a check of 20
nodes on one machine. On 100 machines, where a hop takes 2 to 5 ms with tails of over 50, the cancelling client saturated its link:

| plans a second | its messages for each cancel | median cancel |
| --- | --- | --- |
| 3,000 | 2.7 | 16 ms |
| 5,500 | 10 | 31 ms |
| 7,700 | 30 | 240 ms |

A constant cost for each search was not enough: any retry on a fixed timer becomes the usual case under load. Now the wait follows
the round trips of interrupts that needed no search, a search is two packets, and a token bucket bounds the rest.

## Reports as a hint, and a broadcast as the promise

At first the promise rested on the reports: a head reported within 60 ms of leaving its last known place, moving or not, and a search
asked 16 candidates for a tracker. That had two faults.

- With over 16 nodes, a thread that lost a caller and its tracker got its interrupt late: 1 seed in 20 of `callers_out_of_reach`, unless that
  scenario stopped its other load. With up to 16 the search reached every node, so small clusters could not show it.
- Our estimate of 1.1 reports a plan was wrong. On 100 machines at 7,700 plans a second there were 2.4, since a plan's way out and its way back each
  took 50 to 120 ms. Worse, they fed overload. A node whose ready queue passed 60 ms sent two for each queued call, 1,200 packets a
  second of the 2,500 that it could handle, and then held 60,000 threads for 40 s.

No design without a broadcast covers every set of lost nodes. What had made the first broadcast dear was that it was the second
route, and one for each interrupt. As the last route, shared by all overdue interrupts and with a budget, it is rare. Reports then need
only be cheap, so the second tracker, the candidates and the reports of moving and queued heads all went.

The usual reason for an overdue interrupt is that the head's own node is lost, and no broadcast helps then. So the tracker's answer
decides how much of the budget a round may use, and such interrupts get an eighth.

Without reports, the slowest cancels at `peak` on 8 nodes were those of moving heads: while the nodes caught up after a kill, each of up to ten hops
waited 10 to 40 ms for a batch. So a tracker that cannot place a head says so at once, and the interrupt takes a round early if that is cheap.

| also weighed | why not |
| --- | --- |
| No tracker: heartbeats tell the origin, and a broadcast does the rest | It saves the last packet a plan. But with the origin paused every cancel needs a round, 12,000 packets in 3 s at 400 nodes |
| One tracker for each origin, so that reports share packets | It would get about 3,400 packets a second at `peak`, more than a small node can take |

## Late among a few nodes

The budget was made for hundreds of nodes. On 8, at `peak` through a kill, the first design had no late interrupt and this one had dozens. Slow cancels
were of unreported heads, chased through batches of 10 to 40 ms. They joined a round only after up to 120 ms, and then waited for tokens. With up to
16 nodes a round every 10 ms costs little, so there it has no budget, and an interrupt joins one after 30 ms.

| on 8 cores | late, of about 46,000 | slowest, ms |
| --- | --- | --- |
| before | 83, 87 | 402, 408 |
| [larger heaps](heap.md#memory-against-cores) | 29, 53 | 344, 378 |
| and after a long batch, answers are written before threads run | 3, 6 | 284, 229 |
| and the early round, with shorter slices of a pass (one run, on a busy machine) | 2 | 234 |

The last row's two changes were not measured apart. On 10 cores it had 0, 0 and 1 late, and on 6 none in one run. The first design had none in any run.

## Cold code

A cold cluster that is short of CPU can still be late, as it could before. With 12 processes on 3 busy cores, `weft check` had 4 late
interrupts in 4,876, of up to 322 ms. All came in the first seconds of load, before any fault. Two 12 s runs with no faults had 1 and 5
in about 690, and the broadcast design had 1 and 0. Those runs were too few and too noisy to rank the two.

### Where the time went

A probe logged each hop of each interrupt, and sampled any loop that had not begun a batch for 20 ms. The load was an outside check on 8 idle cores, in which one of 5 nodes is killed and returns cold, six times.

- **The loop lacked a core.** In its gaps of over 50 ms it ran for 2.9 s and waited for 6.4. Both compilers had its own rank, since the optimising one was lowered only once the process was warm.
  Now both are lowered from the start, and the thread that watched for warmth is gone.
- **A thread that was already in the ready queue stayed there.** One had its status set after 20 ms, and ran after 243. It had just been woken from a wait for a save. Only running and pre-empted threads were hurried.
  Now any queued thread is, and so is one whose status is kept aside while it waits in the runtime.

| one run each; the changes were not measured apart | before | after |
| --- | --- | --- |
| gaps of over 50 ms in the nodes' loops | 144 | 56 |
| slowest interrupt in the first 5 s, ms | 303 | 104 |
| slowest of a parked head after a fault | 228 | 165 |
| slowest with no fault | 111 | 34 |
| late ones of heads that waited for a failover | 6 | 8 |

The last row is what is left. Such a head has its status set within milliseconds, but is in a call to a lost node's object, and that waits out the lease: about 1.3 s more.
To throw `InterruptedException` there would break Java's rules. To fail the thread would turn every interrupt during a failover into a failure, also one that is no cancel. See [below](#ending-a-wait-for-a-failover).

We guessed that the 50 ms which ready threads may get after a slow turn were the cause. They only equal the turn's own time, so they were left.
The longest gaps also link code under the loop lock, such as a record's first `hashCode`.

## Ending a wait for a failover

We built it after all (`attempts/interrupt-fails-a-waiting-call.patch`). A signal that came while a call waited for a lost node's shard ended the wait: a cancel or a deadline
with `CancellationException`, and an interrupt by failing the thread. A status that was set before the wait ended nothing, since a handler may have restored it and be cleaning up.

| one run each | without | with |
| --- | --- | --- |
| late interrupts in the check above | 8 | 2, at up to 1.7 s |
| `weft check` with 200 s of bad disks and power cuts: failures that it could not put down to a fault | 3 | 62 |
| the same: cancelled threads with an exception that the manual does not allow | 0 | hundreds |

It lost on all three counts. One of the two late interrupts had come just before the call, and ending that wait too would fail every handler that cleans up during a failover. The other was not traced.
The exceptions came from methods that take no monitor, where the check's own program did not expect them. And a thread that fails can release nothing that it has reserved, which is worse than a second's delay.

Two smaller steps are untried. A cancel could end the wait of a `synchronized` call, which would throw the same exception later. And the wait is the lost node's lease, so only a proof of its death can shorten it.

## What the mutants showed

Taking out the copy that follows the calls went unnoticed in 5,000 seeds of `callers_out_of_reach`, since other routes make up for it.
Only the broadcast has a mutant now: the routes before it save packets, and `trackers_lost` counts those.

## The interrupter's unsaved writes

An interrupter used to wait for the fate of all that it had seen, for up to 4 s. Three half-hour checks each had one such late
interrupt in about 480,000, of 277, 848 and 1,361 ms. All came from inside a stateless object, which took on the dependencies
of whoever passed through. Sparing objects that cannot change cured those runs, but not the kind.

| option | verdict |
| --- | --- |
| Send at once, with nothing | the target's writes could survive without the release that caused them |
| Ask the backups, not the failing primary | it helps only if the record has reached both |
| Add the dependencies to the target's own as it is raised | `wait` would not throw until they are saved, in any object that has ever logged |
| Keep them apart until the target saves, moves or ends | **chosen**. The price is that a cancel can be seen although its cause is then lost, and that the target fails with it |

## The cost of a cancel's exception

An exception is copied at each hop, and gains the caller's frames there. The test was a chain of 8 calls on 3 nodes, which returns or
throws `InterruptedException`; the figure is the nodes' CPU for a throw beyond that of a return, on a busy machine.

| | µs |
| --- | --- |
| a `StackWalker` at each hop; the first hop names and sends the whole stack, and its receiver cuts it | 245 to 260 |
| the JVM's raw record of the stack as the key to frames already named; the sender cuts the trace | 100 to 110 |

The two changes were not measured apart. Before them the walk took 26% of the profile, and writing the exception 22%. What is left
is mostly the JVM's recording of the stack, and the copy. Passing the exception on as bytes would save the copy, but a frame may
have changed it, and the callers' frames would be lost.
