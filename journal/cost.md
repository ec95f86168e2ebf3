# The budget of a plan

Four cores hold `peak` through a kill only if a plan costs well under their 520 µs, since a kill restarts 19,000 plans at once. The budget is 335 µs, and the roofline is 185.
This page keeps the account. Each change has its own page, with what it gained alone.

The first column is one profile of 20 s of c7d2b42a, with 8 nodes at 4,000 plans a second on 6 cores of a busy Intel guest. Batches are smaller at that rate than at 7,700, so the kernel's share is high.
The budget is a guess, from throwaway patches that left out fencing, leases and loans, and reached 373.

| part, in µs a plan | c7d2b42a | now | budget |
| --- | --- | --- | --- |
| kernel sockets | 94 | | 50 |
| the loop, and sleeping | 35 | | 25 |
| links and messages | 45 | | 15 |
| calls, monitors and the application | 145 | [unchanged](flat-calls.md) | 45 |
| heartbeats and vouchers | 22 | | 8 |
| parking and thawing | 42 | [14, from 50 in the same run](flat-calls.md) | 8 |
| exceptions | 22 | 4 to 5, on 3 nodes | 8 |
| codecs | 42 | 27 to 30, on 3 nodes | 15 |
| dependencies, notices and undo versions; now sets of records | 110 | [51, and 10 for guests](cheap-saves.md#what-saving-costs-on-full-cores) | 11 |
| the store, as primary | 38 | 42, and 20 for flushes | 22 |
| the store, as backup | 49 | 40, from 59 | 24 |
| log threads | 42 | 33 to 54, and 9 to 15 for compaction | 25 |
| the collector and the compiler | 88 | | 14 |
| not attributed | 47 | | |
| **nodes** | **821** | | **270** |
| clients, of which heartbeats and vouchers were 33 | 125 | | 55 |
| controllers | not measured | | 10 |
