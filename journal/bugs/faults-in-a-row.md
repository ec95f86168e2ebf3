# Brief faults in a row pass for progress (partly open)

The simulation found it, in 3 of about 15,000 random seeds (1138, 2611 and 9654 of commit 34212516). Its name is `faults-in-a-row`.

**How it shows.** A short call that needs no lock has neither ended nor failed 5 s after its start. Nothing is lost.

**Cause.** Two fixes let a wait count as progress, after which the call has 4 s anew. `SlowSteps` takes three slow steps that have ended for a slow disk or link, and
seed 1138 passes without it. A wait at a drain's gate counts as queueing, and seed 2611 passes without that. Seed 9654 also has a drain, but becomes another run without the rule.

**Fix.** Taking either rule out fails threads that meet no fault (`slow-loop-fails-with-no-fault.md`, `drain-fails-threads-at-its-gate.md`). So both now report only a *pace*.
The origin judges that when the call is 3.8 s old, and takes it only if it has seen no sign of a fault. An idle member has no ticks, and now notices its own pause by its lease's overdue renewal.

**Cost.** A slow loop fails if any member is evicted within 4 s of its start.

**Open.** Faults that leave no sign, such as brief cuts or stalls of a disk, are still the same events as a slow link.

**Tests.** `SimulationTest.alsoIfOneMethodMeetsFourFreezesInARow`, and `HeldUpTest.aSlowPaceSparesAYoungCallOnlyWhileNoFaultIsInSight`. The gate's part has only the random seeds.

## Two more seeds of that sweep

- 8761 breaks P3. The sender had unsaved writes, and failed 24 ms into its `interrupt()`, beside a node that kept freezing. The first retry is due after 30 ms, and a failed sender withdraws its interrupt.
  Its `interrupt()` never returned, so the check was wrong. It now counts an interrupt whose sender fails in its wait for a save as `leads/07`.
- 9029 breaks `SlowCallsAreSpared`. A sleeping thread was "held up" while the controllers had had no majority for 3.4 s, which that check did not count as touching its members.
  The head had lost its lease 0.9 s into the sleep. The check now asks for the lease after the 1.5 s.

## A later seed (open)

Seed 8717 of commit 66cb852a breaks P6, and its cause has not been traced. A thread has a frame on a node that is cut off for 2.6 s, and is killed 0.7 s after that. The controllers have lost their majority meanwhile, so nobody is evicted.
Its head sleeps elsewhere until 1.6 s into the cut, and then calls that node. It has no error 5 s after the cut began. The node's brief return may have begun its 4 s anew.
