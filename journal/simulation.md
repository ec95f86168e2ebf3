# Simulating the whole product, and judging it from outside

**Problem.** The promises rest on five protocols together, and their worst races need two or three faults within milliseconds.

**Choice.** Run the product's own classes, threads included, on one OS thread. Logical threads are real virtual threads whose
scheduler is the event queue, so there is no second, event-driven copy of the thread runtime. The oracle needs no access to it: a
field holds only the number of its last write, each write remembers the one before, and so one read shows a whole history.

A seed is about 21 simulated seconds, 31,000 events, 220 plans and 4.5 faults. 100,000 seeds took 514 s on 20 vCPUs of a
machine that was overloaded with other work. 4,000 nodes through the loss of a machine took 206 s.

## What it found

| bug | seeds that showed it |
| --- | --- |
| a remote block's own member was missing from the call chain, so its lock outlived it | 178 of 1,500 |
| an interrupt for a thread whose origin was newer than the sender's view was dropped as done | 1 of 400 |
| a monitor's owner was evicted between its grant and the thread's waking, and the barrier passed the block by | 2 of 12,000 |
| with overlapped saves: a thread that died just after a grant kept its hold for ever | 104 of 4,000 |
| with overlapped saves: a thread waiting to enter a discarded object went on into it | 2 of 4,000 |
| a lapsed lease, or the caller's own pause, put its failure error past 5 s | 2 of 12,000 |
| an evicted member's stuck threads lost their locks before its lease was over | 3 of 100,000 |
| packet loss at one controller held up views, and with them interrupts | 4 of 100,000 |

## Does it notice?

Each rule was taken out of the product in turn.

| taken out | seeds that failed | as |
| --- | --- | --- |
| the barrier's reports | 33 of 1,000 | P7 |
| the barrier's wait for leases | 103 of 1,000 | P1 |
| the interrupt's duplicate check | 1,000 of 1,000 | P3 |
| the interrupt's broadcast | 15 of 1,000 | P3 |
| the second copy's acknowledgement | 58 of 1,000 | P10 |
| the old-disk rule (a restarted copy counts as intact) | 9 of 3,000 | P10 |
| the log's sync | 135 of 1,000 | mostly P10 |
| the wait for saves before a thread is seen from outside | 41 of 1,000 | P5 |
| storing a write's dependencies and undo | 10 of 2,000 | P5, causality |
| passing on the notification of a waiter that died holding the monitor | **0 of 2,000** | |

The first guess was that a kill in a burst of plans would lose records often enough. It did not: the last two rules about saves were
missed or nearly so (2 of 1,000, and 0 of 3,000). A record is lost only if it reaches neither backup. Two faults that first cut links or stall
disks, and then kill, gave the figures above.

The last row is a gap. That path was reached 10 times in 2,000 seeds, and no check fired; a later notification can make up for the lost one.

## Making that repeatable

`bin/test-mutants` keeps seven such changes as patches. A timing violation does not count as a catch here, since the
machine was overloaded.

| mutant | simulation: first seed | `weft check --root`, 4 nodes, runs of one or two minutes |
| --- | --- | --- |
| `no-barrier` | 0, P1 | P7, under kills and pauses |
| `no-barrier-reports` | 34, P7 | not tried |
| `no-duplicate-check` | 0, P3 | P3, under short pauses |
| `no-second-copy` | 25, P10 | P5 and TOLD under splits and power cuts; missed with 2 lost machines |
| `no-wait-for-saves` | 18, P5 | P9 and TOLD under splits and power cuts; missed with 5 power cuts and lost machines |
| `no-old-disk-rule` | 36, P10 | P10, TOLD and CAUSE under 4 faults of `lag-then-old-disk`, which was added for it; missed with single old, empty and stalled disks |
| `no-undo` | 125, P5 | **missed** in four runs, two of them with `lag-then-old-disk` |

Both catches of lost writes used `--rate 600 --hot 0.3 --faults split,power-cut --victims leader --seed 1`, which the unchanged
product passed. For the last rule the evidence is the simulation's alone.
