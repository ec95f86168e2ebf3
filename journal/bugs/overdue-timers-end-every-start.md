# Overdue timers ended every start

**How it showed.** 600 objects of 150 KB had timers of 8 s, which fell due while the cluster was down. Each start ran out of memory, with no caller.

**Cause.** Firings were limited by rate only. Each keeps its body, here eleven times its saved size.

**Fix.** `FiringRoom`. Firings have a sixth of the heap, at 32 times their saved size until they are measured. Past that one begins only if the heap shows room, counting those that are not loaded yet.

**Not chosen.** A fixed share alone brings back [waiters that block their own timer](waiting-timers-stop-all-timers.md). The heap alone lags by a collection, and a round begins 64 firings in 10 ms.

**A first try** went by the estimate alone, with a quarter of the heap. No node ended, but only 13 fired at once on each, and the backlog took over two minutes.

**Test.** `TimerSchedulerTest.largeObjectsFireOnlyAsTheHeapHasRoom`.

**Left.** A small object's timer that calls large ones counts as small. That is `uncounted-memory`.
