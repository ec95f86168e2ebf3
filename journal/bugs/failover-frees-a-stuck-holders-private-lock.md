# A failover freed a private lock whose holder was stuck on another node

A model's test found it (`leases/02`). It was named `private-lock-two-holders`.

**How it showed.** The lock's node was killed while the holder ran library code on another. The object's next copy gave the lock to a second thread.

**Cause.** The head named an object only once a frame had returned with a lock in it.

**Fix.** A head that leaves a member also names the objects of its open frames that may have a lock, a plain monitor, a permit or a stamp.

**Test.** `PrivateLockFencingTest.aReentrantLockStaysWithAStuckHolderThroughAFailover`, and the same for a plain monitor.

**Cost.** Each departure walks the segment's frames. A call under a private lock carries two more numbers for each such object. After a failover that whole object waits for the stuck thread.
