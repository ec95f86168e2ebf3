# The budget of a plan

Four cores hold `peak` through a kill only if a plan costs well under their 520 µs, since a kill restarts 19,000 plans at once. The budget is 335 µs, and the roofline is 185.
This page keeps the account. Each change has its own page, with what it gained alone.

The first column is one profile of 20 s of c7d2b42a, with 8 nodes at 4,000 plans a second on 6 cores of a busy Intel guest. Batches are smaller at that rate than at 7,700, so the kernel's share is high.
The second is one profile of 50d3f991, at 3,500 a second on 4 cores of a busy AMD guest, with 400,000 objects. It is scaled to the CPU that the run took without the profiler.
Most of it seems to be [paid for each batch](cold-batches.md), and not for each plan.
The budget is a guess, from throwaway patches that left out fencing, leases and loans, and reached 373.

| part, in µs a plan | c7d2b42a | 50d3f991 | budget |
| --- | --- | --- | --- |
| kernel sockets | 94 | 66 | 50 |
| the loop, and sleeping | 35 | 53 | 25 |
| links and messages | 45 | 44 | 15 |
| calls, monitors and the application | 145 | 182, with 17 for resident objects, 13 for releases and 8 for meters | 45 |
| heartbeats and vouchers | 22 | 25, and 19 for interrupts and 8 for the census | 8 |
| parking and thawing | 42 | 11 | 8 |
| exceptions | 22 | 7 | 8 |
| codecs | 42 | 39 | 15 |
| dependencies, notices and undo versions; now sets of records | 110 | 67 | 11 |
| the store, as primary | 38 | 129, with the next row | 22 |
| the store, as backup | 49 | | 24 |
| log threads | 42 | 65 | 25 |
| the collector and the compiler | 88 | 91 | 14 |
| not attributed | 47 | 21 | |
| **nodes** | **821** | **827** | **270** |
| clients, of which heartbeats and vouchers were 33 | 125 | 127 | 55 |
| controllers | not measured | | 10 |

The machines differ, so the two columns do not show what a change gained. [Frames without stacks](flat-calls.md) and [cheap saves](cheap-saves.md#what-saving-costs-on-full-cores) have such comparisons.
