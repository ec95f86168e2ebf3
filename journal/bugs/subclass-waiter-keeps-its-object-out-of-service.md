# A waiter on a subclass kept its object out of service

Find `core5/05`, by a model's test.

- **How it showed.** A call waited on a subclass of `Semaphore`, `ReentrantLock` or `Phaser` while an undoing discarded the object. Every later call failed.
- **Cause.** The [waits that a discarding ends](dead-joiner-keeps-its-object-out-of-service.md) passed over every class of the application's, since its own method might have to run.
- **Fix.** They pass over a class only if it has a public method with the name of one that they would call or leave out (`Overrides`).
- **A catch.** If `onAdvance` ends a phaser, `arriveAndAwaitAdvance` gives the last party another result than `arrive` and `awaitAdvance` would. So on a subclass the last party makes the JDK's own call, and the others arrive by an exchange of the phaser's state.
- **Tests.** `UninterruptibleWaitsTest.norDoesOneOnASubclass` and `norDoesOneOnASubclassOfALock`, seen failing. `aPhaserThatEndsGivesItsPartiesTheJdksResults` guards the results.
- **Cost.** Such a subclass now pays what the JDK's class does. The fix depends on the layout of a `Phaser`'s state.
- **What that left.** A wait on a subclass that has such a method, a wait by a call on `super`, and `AbstractQueuedSynchronizer.acquire`. No wait need end now: a stuck thread with no lock is [left behind](../failed-calls.md) in the old body. See `norDoesOneInAnOverride` and `ObjectFailoverTest.aStuckThreadKeepsItsObjectOnlyWhileItHasALockThere`.
