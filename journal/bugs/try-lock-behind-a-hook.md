# `tryLock` ignored its limit behind a load hook

A model's test found it (`signals/12`). It was named `try-lock-behind-a-hook`.

**How it showed.** A `tryLock` of 200 ms waited 4 s for another thread's hook, and then ran its body.

**Cause.** The limit woke only a thread in the monitor's queue, and a maker without the monitor did not count as keeping it out.

**Fix.** The limit also wakes a thread that waits for a body, and another thread's making counts as taken. A transaction's wait for a maker looks at its signals too.

**Test.** `DisturbedLoadsTest.tryLockKeepsItsLimitWhileTheHolderIsInTheHook`, and the next.

**Cost.** A `tryLock` with no time can return false while another thread loads the object.
