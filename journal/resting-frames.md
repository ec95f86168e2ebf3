# Frames that stay, without a thread

**Problem.** [Attempts](brief-visits.md) served only calls that end in their first stretch. A hold that calls on, its callback, a wait and a local call still took the ordinary path.
So each batch ran both paths, and [paid for both in cold caches](cold-batches.md). The calls took about 250 µs of a `peak` plan, and the goal was 110. The result is in [the manual](../docs/internals/brief-visits.md#frames-that-stay).

## The ceiling

The `plan` load was changed so that all its frames leave, and ran at 5,500 plans a second on 4 nodes and 4 cores of a busy guest.

| `weft.attachThreads` | µs a plan | µs a stretch |
| --- | --- | --- |
| `always` | 413 | 15.2 |
| `never` | 342 | 9.7 |

So attempts pay, by 17%, once they are the only path. But they could save no more than 55 to 70 µs of a real plan. **The goal was out of this design's reach from the start.**

## The options

| way | for | against |
| --- | --- | --- |
| Slots: a parked frame stays unlisted, with no segment or resident object | an estimated 10 µs more, and a smaller heap | Seven protocols would each serve slots as well as segments. A kill or a drain would have to convert thousands of them |
| **An attempt that stays is kept into the ordinary parked state; chosen** | No protocol changes, and nothing is ever converted. A thread can take over at any point | It still makes the segment and the resident object |
| One flat path that takes its locks first, and no attempts | an estimated 25 µs, and less code | It gives up the gain above, and each hook must be right for a frame with no thread |

A trial must leave the frame's variables as they were, in case it is lost. Copying them with the codec broke `==` for constants. So `LocalCopies` copies only what can change, and shares the rest.

At 4,000 nodes it costs what it does at 4: no message between nodes is new, and nothing is kept for each member or shard.

## The counts

Instructions by `bin/steps`, in one run, before the last trims. By counters, at least 97% of a `peak` plan's stretches were then kept as attempts. The rest were interrupted waits, which now are too.

| stretch | on a thread | as an attempt |
| --- | --- | --- |
| the base, up to its call | 26,500 | 27,000 |
| the base goes on | 25,900 | 26,500 |
| the callback | 21,000 | 18,700 |
| a quote, up to its wait | 35,000 | 30,700 |
| the waiter goes on, and finishes the tails | 50,300 | 47,900 |

A plan still allocates 54 KB, and a parked one keeps 4.9 KB alive. Distinct code for each batch was not counted.

## Time

Runs in turn on that guest differed by more than the gain. So a temporary switch turned the new paths on and off within one cluster, at 3,850 plans a second.

| | off | on | goal |
| --- | --- | --- | --- |
| calls, on two nodes each way, µs a plan | 204, 213 | 183, 195 | |
| their arrivals | 46 | 40 | |
| both | about 255 | about 230 | 110 |
| the nodes' CPU in `peak`, switched in turn, as a share | 1 | 0.95, 0.96, 1.00, 0.99 | |
| the nodes' cores in `plan`, median | 1.60 | 1.51 | |

**That is 3 to 5% of the nodes' CPU, for about 1,000 lines.** Two earlier pairs of runs in turn had it worse: 793 µs a plan for 725 with a kill, and 555 for 512 in `plan`.
The first of them also had 7 late interrupts while warming up, for none. The rehearsal then warmed only the ordinary path, and now makes attempts.

After that, `peak` ran twice each way at 3,850 plans a second, on the same busy guest. It took 650 and 676 µs a plan with `weft.attachThreads=never`, and 706 and 736 with `always`.
That 8% is the worth of all attempts together. No run had a violation, and none held.

## Wrong guesses

- **A stretch was to be much shorter as an attempt.** One that stays makes all that a thread would, and also loads a second body and encodes its hold. It saves only the thread, and the second path's lines.
- **The ordinary path's 120 µs were to go with it.** They fell to 2, and the attempts' rose by nearly as much. Most of that time is the call's own work: its head, its state, its records and its message.

## What is left

Fewer or larger batches are the lever now, not a shorter call. If the lines are not worth 3 to 5%, `RestingFrames`, `Trials` and `LocalCopies` can go together, and attempts that leave stay as they are.
