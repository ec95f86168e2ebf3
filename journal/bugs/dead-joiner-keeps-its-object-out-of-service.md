# A waiter in `join` kept its object out of service

Find `core4/02`, by a model's test.

**How it showed.** A call waited in `CompletableFuture.join` for a later call. Another holder failed, and the undoing discarded the object. Every call then failed until the node was restarted.
So it went with `Semaphore.acquireUninterruptibly` and `StampedLock.writeLock`.

**Cause.** A discarded object lets nobody in until its dead threads have left. Only an interrupt wakes those, and these waits ignore it.

**Fix.** Inside an object, woven code uses the interruptible form of those waits, of `readLock`, and of a `Phaser`'s (`WaitSubstitutes`). The runtime holds every interrupt back, so the thread keeps its place in a fair queue,
unless the thread is dead and an object that it is in is discarded. In an object that is still served, a later call can end the wait, and the thread stays there as in any library code.

**Test.** `UninterruptibleWaitsTest`.

**It broke** `weft stack`, which hid the wait as the runtime's own. `InspectionTest` showed that, and `StackSections` now names it.

**Cost.** Two turns of the loop lock for each such wait that blocks, and for each `acquireUninterruptibly` of a fair semaphore.

**Left.** The same waits in unwoven code or by reflection are library code, and keep the object out of service until they end. Most of those on a subclass [were fixed later](subclass-waiter-keeps-its-object-out-of-service.md).
