# A long `weft check` reported violations that were its own

A model found it, by tracing a run of 30 minutes that had 771 violations of P6 and 922 of PROGRESS.

**Causes.**

- The judge took a loan to last at most 30 s. Busy relays stayed on their old nodes for 30 to 183 s, so it missed those nodes' faults. That made 586 violations of P6 and 903 of PROGRESS. Their errors had come within 3.2 s of the real fault.
- An interrupter that failed in time and then waited to join again was timed as one call. That made 130 of P6, by the times and the code.
- The rule for parked waiters ignored a fault from before they parked. That made 19 of PROGRESS.

The other 55 were real, at up to 7.7 s: 19 of `unheard-origin`, 35 probably of `busy-errors`, and one with three nodes lost.

**Fix.** Threads report the nodes on which they found their objects, and the judge [follows each loan](../whereabouts.md). Each failed call of an interrupter is on record,
and is judged by itself. A fault from before a waiter parked counts if the waiter was on its way for longer than it was then parked.

**Tests.** `WhereaboutsTest` and `JudgeTest`. Real records showed the first cause again, but not the second. The third showed three times, on an overloaded machine.
