# An idle object forgot a held StampedLock, and a broken barrier (core3/05)

A model's test found it.

- **How it showed.** With no fault, two threads got the write lock of a `StampedLock` in an array or map of the state. A `CyclicBarrier` that a timeout had broken was whole at the next call.
- **Cause.** A small idle object leaves the heap, and locks are saved as free. Only the body's own `StampedLock` fields kept it there. A barrier's broken flag was not saved.
- **Fix.** The body remembers, weakly, each `StampedLock` that its code has called, and stays while one is locked. A barrier is saved as broken, by a negated number of parties.
- **Tests.** `Locks.aStampedLockInAPartExcludesWhileItsObjectIsIdle` and `FidelityTest.aBrokenBarrierStaysBroken`, both seen failing.
- **Cost.** A set look-up at each call of a `StampedLock`. Earlier releases cannot read a broken barrier.
- **Wrong guess.** The table of the last save lists all parts, but a lock that is made and locked in one call is not yet in it when the frame ends.
- **A changed test.** `JdkEffectsTest.noReaderChangesItsReceiver` now finds that `CyclicBarrier.await` changes what is saved, and names it as the one exception. Weaving it as a write would refuse a thread that waits there from outside the object.
