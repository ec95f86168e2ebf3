# A thread succeeded after others were told that it had failed

Find `history/12`. A model's test found it.

**How it showed.** A client was paused and evicted. `interrupt` returned and `isAlive` was false. The threads thawed and returned results.

**Cause.** Nothing looked at the lease as a thread ended, and polls read a flag that only a tick sets.

**Fix.** The lease is read by the clock. A started thread waits for it before it ends, and at its polls.

**Test.** `ToldDeadTest.aThreadDoesNotSucceedWithoutALease`.

**Cost.** A read of the clock at each thread's end.

**The simulation.** `TheDeadStayDead` catches the mutant `no-lease-at-end` in the scenario `origin_cut_off`. A pause of the origin missed it in 5,000 seeds, so the scenario cuts it off.
