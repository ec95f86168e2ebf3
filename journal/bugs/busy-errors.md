# Errors come late while a member is short of CPU (open)

A model found it by reading `Deadlines`. Its name is `busy-errors`.

**How it shows.** A call waits 1.5 s for each of two frozen nodes, and a third is then lost. On idle members it fails within 5 s of its start. On busy ones it does not, in 20 seeds of 20.

**Cause.** An overdue call is spared while a member is short of CPU and the controllers can evict. Its error then comes with the eviction, which counts from the last fault.

**Why it is open.** The origin cannot tell time that a fault took from time that load took. Without the excuse, load alone would fail threads. No fix was tried today.

**Test.** `SimulationTest.alsoIfEveryMemberIsShortOfCpu`, expected to fail. `theErrorIsInTimeWhenThreeNodesFreezeInTurn` is the same without the load.
