# An interrupt from the JDK's code merged with a deadline

It was a known issue (K38), and a model's test showed it.

**How it showed.** `Future.cancel(true)` hit a pool's thread whose limit had passed. The body returned, and `within` cleared the status.

**Cause.** The JVM has one bit, and only woven calls of `Thread.interrupt` were seen.

**Fix.** `Thread.interrupt` wakes the selector in which its target says that it is blocked, whatever the status was. `within` poses as one, by public methods alone (`InterruptWatch`).

**Cost.** Each `within` makes a few small objects and uses a thread-local. So a node's call that has used it keeps its Java thread until it returns.

**Our wrong guess.** We expected that to cover `shutdownNow` too. But `ThreadPoolExecutor` does not interrupt a worker whose status is set. So the woven call now interrupts those itself (`PoolWorkers`).

**Left.** A real selector or channel takes the watch's place. The runtime puts it back as it sets the status (`InterruptWatches`), which is too early if the deadline ends that very wait.
A plain JVM can do neither. Nor is an interrupt heard that comes within the microsecond in which `within` ends.

**Tests.** `MixedSignalsTest.theInterruptOfACancelledFutureOutlastsADeadline`, the two after it, and `SignalsTest.anInterruptOfAnOrdinaryThreadOutlastsItsDeadline`.

## Closed: the thread puts its watch back

Woven code names the watch again after each call that may have blocked in a channel or a selector, if its status is set (`SignalHooks.leftChannel`). The tests are `andAfterOneThatTheDeadlineHasEnded` and `orAWriteToAChannel`.

**Not chosen.** Weaving `Future.cancel(true)` misses the cancels that the JDK makes itself, as in a timed `invokeAll`. And an interrupt that follows the cancel could hit the pool's next task.

An interrupt is still unheard in the moment between the deadline and the end of the wait that this ends.
