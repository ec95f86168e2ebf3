# A long `weft check` reports violations that are its own (open)

A model found it, by tracing a run of 30 minutes that had 771 violations of P6 and 922 of PROGRESS.

**Causes.**

- The judge takes a loan to last at most 30 s (`Watched.LOAN`). Busy relays stayed on their old nodes for 30 to 183 s, so it missed those nodes' faults. That made 586 violations of P6 and 903 of PROGRESS. Their errors had come within 3.2 s of the real fault.
- An interrupter that fails in time and then waits to join again is timed as one call. That made 130 of P6, by the times and the code.
- The rule for parked waiters ignores a fault from before they parked. That made 19 of PROGRESS.

The other 55 were real, at up to 7.7 s: 19 of `unheard-origin`, 35 probably of `busy-errors`, and one with three nodes lost.

**Tried.** With loans that last until an eviction, the same record has 185 violations of P6 and 19 of PROGRESS. It also lost 74 of RESUMED, which nobody checked one by one.
That would excuse a thread for the fault of any node that ever owned its objects, so I left the judge strict. A right one needs each call's real route in the record.

**Test.** `SoakTest`, which is not part of CI, runs that command.
