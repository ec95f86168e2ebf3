# A static initialiser froze a shared object

**Find:** `core4/07`, by a model's test.

**How it showed.** Two calls met a class that was not initialised yet, and a third released the monitor. The object, and the class, hung until the node was restarted.

**Cause.** The save stopped the thread that ran the initialiser. The JVM reports a thread that waits for a class as runnable, so the save waited for the second call for ever.
With only two calls, an initialiser that left a private lock became the saver itself, with the same end.

**Fix.** A saver that has waited long for one thread lets the initialisers among the others run on, and then sees all stop again before it looks. An initialiser's unlock saves nothing.

**Not taken.** The tester proposed never to hold an initialiser back. It can reach a part by a static, so it could then change the state in the middle of a save.

**Left.** An initialiser that waits for a lock of a third, stopped call [was fixed later](initialiser-waits-for-a-lock.md). One that changes a saved part beside a holder was not tried.

**Tests.** `MidwayTest.aSaveLetsAStaticInitialiserEndThatAnotherCallWaitsFor` and `aStaticInitialiserThatLeavesALockSavesNothing`.

**Cost.** Such a release waits until the initialiser has ended.
