# A second signal wiped out the first in `quietlyJoin`, and while a waiter took its lock back

**How it showed.** A plan was cancelled in `ForkJoinTask.quietlyJoin()`, its limit passed, and it went on and booked. A deadline was lost in the same way if it passed while
`Condition.await` took its lock back, and an interrupt followed.

**Cause.** [Both waits hide the status](signal-lost-in-a-wait.md), and both passed for interruptible. `quietlyJoin` has a timed overload that is, and `await` declares the exception.

**Fix.** A wait must now prove that an interrupt ends it: every overload of one of its frames declares `InterruptedException`. In any other park of the JDK's, both signals stay pending.
`reacquire` joins the waits that are known to be deaf. Without that entry the doubt would repeat a signal, since that wait may still throw.

**Not chosen.** Letting only the thread itself count a use is exact where every throw has a hook. One through an executor's or a client's method has none, and its signal would come twice.

**Tests.** `MixedSignalsTest.aCancelOutlastsADeadlineInAQuietJoin` and `aDeadlineOutlastsAnInterruptWhileAWaiterTakesItsLockBack`.
