# A join of another process's thread ignored its limit, or threw though the thread had ended

Find `core/05`, by a model's test.

**How it showed.** With the interrupt status set, the join of an ended thread threw. With the origin paused, `join(50 ms)` went on through its limit and an interrupt.

**Cause.** The wait for the answer threw on the status before any answer could come. After a timeout the join asked whether the thread lived, with no limit and uninterruptibly.

**Fix.** In both cases the join asks whether the thread has ended, and waits for that interruptibly and for at most 0.5 s. With no answer the thread counts as living.
A silent origin leaves no better choice: keeping the limit to the millisecond would make `join(Duration.ZERO)` time out on every ended thread.

**Tests.** `EndedThreadsTest.anInterruptStatusStopsOnlyTheJoinOfALivingThread`, `aSilentOriginKeepsNoJoinFromTimingOut`.

**Cost.** A join with the status set takes a round trip before it throws.
