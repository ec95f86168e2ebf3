# An undoing stranded a private waiter that had read in another frame

Find `chain/03`, new since 0.5.0. A model's test found it.

**How it showed.** `while (!policy.admits(this)) room.await();`. The policy called back and saw that a transaction had taken the last place. That was undone, and the waiter waited on.

**Cause.** A private waiter fails if it may have read an undone field, and only the marks of the frame that waited were asked.

**Fix.** What a thread has read passes among its frames in one object (`UndoneReads`): from a callback to its caller, and from an ended call to the lock that the thread keeps.
An undoing judges the thread and not the frame. A frame that begins later inherits the verdict, since the undoing may come between the read and the wait.

**Test.** `PrivateWaitersTest`: a read in a callback, a wait in a callback, and a lock that is kept between calls. All three hung before. Each also shows that the undoing of another field spares the waiter.

**Cost.** A frame that ends looks along its thread's frames on that node, if its object has an older frame. A frame that begins reads one flag.

**Not taken.** The find proposed to count a frame that has called out as having read everything. Then any waiter that had once called another object would fail at each undone transaction.
