# Frames that leave with their calls

## The problem

At 400 nodes a plan of `peak` spent 93 ms in 14 hops, and 2.4 ms in its methods. Five of those hops only returned through a facility that had nothing left to do.
Each such frame also failed its thread if its node died, so one kill in 8 nodes failed 19,000 plans, though only 7,000 had their shipment or their quote there.
On 100 machines the bare floor without those returns had a p50 of 32 ms and a p99 of 132, against 57 and 239.

The design is in [travel](../docs/internals/travel.md), and a frame's form in [a frame as bytes](frame-bytes.md).

## Measured

`bench peak --rate 7700 --kill-node --seconds 30 --warmup 30`, with 8 nodes on 11 vCPUs of a shared AMD EPYC that had other load. It is one run of each, in turn, on one build, so the times are only a hint.
Without travel is that build less the line of `Member` that calls `letFramesTravelTo`.

| | failed plans | slowest error, s | back at the full rate, s | p50, p99, ms | CPU a plan, µs |
| --- | --- | --- | --- | --- | --- |
| without | 18,809 | 1.7 | 7.0 | 17.1, 37.5 | 979 |
| with | 6,885 | 1.0 | 2.8 | 14.7, 35.3 | 864 |

Every counter was right in both. About 7,000 is the limit, since 23% of the plans have their shipment or their quote on the lost node.

## What a prototype tried

It also let frames leave at any call, with mutable locals that an analysis had found private, and with iterators over lists. It ran `bench peak --rate 7700 --kill-node`, three times in turn with the code before it.

| | before | prototype |
| --- | --- | --- |
| calls and returns a plan; all messages | 8.1 and 8.2; 21.8 | 8.2 and 2.9; 18.3 |
| failed plans, thousands | 18.6 to 19.7 | 6.8 to 7.1 |
| 8 cores: CPU a plan, µs | 900 to 912 | 878 to 884 |
| 8 cores: p50, ms; back at the full rate, s | 32 to 40; 6.3 to 13 | 21 to 30; 2.2 to 2.8 |
| one caller, a chain of five that sums a price, ms | 1.0 to 1.2 | 0.4 to 0.6 |
| one caller, a loop of four calls, ms | 0.4 to 0.8 | 0.5 to 1.0 |

We had expected CPU to fall with the messages. It hardly does, probably since cost goes with the batch, and calls wake each node as often as before.
`plan` gains nothing, since each of its frames holds a monitor.

## Why only the last call

Loops gained nothing, though they made half the hops: each hop copied the list. Without loops, a tail that makes a further call saves one hop in a method such as `a.x() + b.y()`, and none in `peak`,
whose callback needs a plan with an array in it. It would have cost a good deal:

- A tail would call from a place that is no frame, and be packed again.
- A caller counts its slow calls as progress (`SlowSteps`), and renews its voucher while it waits. A tail that moves on with each call has nowhere to do either, so a row of slow calls could fail at 4 s.
- Mutable locals need a proof that nothing else leads to them, which was a third of the analysis.

With only the last call, the way out is the same as before, hop for hop, and only the way back is cut. The price is that `peak`'s callback still returns to its facility, which the floor's variant `travel` does not: 0.6 hops in about 10.

## What the prototype had wrong

| flaw | found by | now |
| --- | --- | --- |
| A dead base did not ask its first target again, if the call had come back to that. It could free its monitors under the running head | reading; the model confirms it | it goes by the hop, not by the member |
| A member that saw a pointer's next member and its base go in one view forgot the pointer. But the base may have reported the first eviction, and the barrier could end for that alone | reading; `base_lost_unseen` confirms it | it keeps the lost locks until the base's barrier ends |
| A base released a pointer in doubt only once its thread had stopped, so a stuck handler kept all of a lost node's locks even when the head could name its own | reading | it also does once the view has its own list |
| A call that had made another call never settled, since only the head reported | known | each member settles the calls that it has, and `Known` follows the calls |
| A frame that had taken a permit could leave, and so count as having returned | reading the tests of permits | it stays |
| `List`, `Iterator` and `getMessage` were taken to be free, but an application can implement them | known | no method that can be overridden is |
| Each dead thread sent a `Trace` and awaited an answer, for every open call | reading | a target that has the call sends none, since its answer to the echo follows |

## What this design had wrong at first

| flaw | found by | now |
| --- | --- | --- |
| A dead base took a doubt with its own call's hop for news. But a call begins with the hop at which the last one ended, so that could be the earlier call's pointer. The search then ended, and a monitor could be freed under the head | the model, in one seed of ten million. 6,000 seeds of the simulation and 200,000 of the model had passed | an equal hop counts only with the same member. One member of the model now lags after a death, and 20 million seeds pass |
| The model seemed to need the rule for two evictions in one view, but its failing seed was that flaw's | fixing that | a scenario shows the rule. A run without a rule proves something only if the same seed passes with it |
| A tail ran a class's initialiser on the node where it ended, and the frame's own node went without | comparing programs with a plain JVM | the initialisers must be free too |

## Not chosen

| option | why |
| --- | --- |
| Tell the base of each hop | It saves no message, and needs the same rules for a member that is lost before the base has heard |
| Keep passed members in the call chain | The echo's order then has cycles when the head comes back to one. The model shows that |
| Let pointers expire | A paused base would then lose a living call |
| Finish the tails on the base | That may be a client, or have another version |
| Leave only if the callee is on another node | The owner is known only after the frame has ended. And at 8 nodes half of the plans have a hop within a node, whose frames would both stay |
| Use the list of JDK methods that the proof of plain classes has | That says what a method changes and whether the outside sees it. It has `now()`, the default locale, and the collections' interfaces. A tail needs to know that an answer is the same in every process, and no line there says so |

## What it did to the tests

A dozen tests paused a frame in its object by making a wait its last statement. Those frames now left. One test failed, rightly: its frame had saved its write as it left, so nothing could erase it.
The others passed, and no longer tested what they were for. `Staying.here()` keeps such a frame in place.

## Not yet shown

`weft check` has had no clean run with frames that travel. With seed 75, and four nodes on three cores, nothing was lost or wrong, but the run failed.
Some 1,800 errors came late, the slowest after 5.24 s, and so did 8 time limits. One waiter failed that no fault had touched.
The slowest errors and the waiter's came from a client that was evicted after a majority of the controllers had restarted. The same seed was not run without travel, so travel is not cleared.

## `weft check` on idle cores

At 8434dd4c, `weft check --seed 75 --nodes 4` ran once on 24 idle cores, with the default faults and length. Nothing was lost, wrong, hung or unexplained, and no error was late.
It still failed: two interrupts took 202 and 275 ms, both to a node that was being paused over and over. No run without travel stands beside it.
