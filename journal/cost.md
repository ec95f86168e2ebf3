# The budget of a plan

Four cores hold `peak` through a kill only if a plan costs well under their 520 µs, since a kill restarts 19,000 plans at once. The budget is 335 µs, and the roofline is 185.
This page keeps the account. Each change has its own page, with what it gained alone.

The first column is one profile of 20 s of c7d2b42a, with 8 nodes at 4,000 plans a second on 6 cores of a busy Intel guest. Batches are smaller at that rate than at 7,700, so the kernel's share is high.
The second is one profile of 50d3f991, at 3,500 a second on 4 cores of a busy AMD guest, with 400,000 objects. It is scaled to the CPU that the run took without the profiler.
Much of it is [paid for each batch](cold-batches.md), and not for each plan.
The third is the same, with the [last trims](trims.md), some hours later. The fourth has 4 nodes at 5,500 a second, which did not hold that rate, and so had far larger batches.
In those two, the rows outside the carriers are the threads' own times. The fourth shows what is left when batches cost little: two thirds of the calls' time stays.
The budget is a guess, from throwaway patches that left out fencing, leases and loans, and reached 373.

| part, in µs a plan | c7d2b42a | 50d3f991 | with the trims | large batches | budget |
| --- | --- | --- | --- | --- | --- |
| kernel sockets | 94 | 66 | 73 | 17 | 50 |
| the loop, and sleeping | 35 | 53 | 55 | 22 | 25 |
| links and messages | 45 | 44 | 43 | 20 | 15 |
| calls, monitors and the application | 145 | 182, with 17 for resident objects, 13 for releases and 8 for meters | 195 | 135 | 45 |
| heartbeats and vouchers | 22 | 25, and 19 for interrupts and 8 for the census | 44 | 25 | 8 |
| parking and thawing | 42 | 11 | 11 | 6 | 8 |
| exceptions | 22 | 7 | 4 | 2 | 8 |
| codecs | 42 | 39 | 41 | 25 | 15 |
| dependencies, notices and undo versions; now sets of records | 110 | 67 | 62 | 45 | 11 |
| the store, as primary | 38 | 129, with the next row | 133 | 91 | 22 |
| the store, as backup | 49 | | | | 24 |
| log threads | 42 | 65 | 62 | 35 | 25 |
| the collector and the compiler | 88 | 91 | 86 | 55 | 14 |
| not attributed | 47 | 21 | 12 | 8 | |
| **nodes** | **821** | **827** | **821** | **486** | **270** |
| clients, of which heartbeats and vouchers were 33 | 125 | 127 | 121, of which the benchmark's own threads are 37 | 96, and 31 | 55 |
| controllers | not measured | | 26 | | 10 |

The machines differ, so the columns do not show what a change gained. [Frames without stacks](flat-calls.md) and [cheap saves](cheap-saves.md#what-saving-costs-on-full-cores) have such comparisons.
