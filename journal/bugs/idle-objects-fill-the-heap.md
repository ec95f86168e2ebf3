# Idle objects that are small on disk filled the heap

Find `stress/03`, by a model's test.

**How it showed.** 1,544 objects with a nearly empty `ArrayBlockingQueue(100_000)`, 2.2 MB of state in all, ended a node of 256 MB.

**Cause.** Idle objects were weighed by their saved bytes, and nothing looked at the heap.

**Fix.** While the last collection left over half of the heap in use, or three quarters are in use now, each object that falls idle for the first time makes the oldest eighth leave.
So does every 64th other one, since bodies can grow. Soft references would not do: a collection that is asked for clears them all, and `HeapKeeper` asks often.

**Test.** `PlainLoadTest.idleObjectsThatAreSmallOnDiskLeaveTheHeapBeforeItIsFull`.

**Cost.** A node whose heap is over half full keeps few idle objects, and loads them more often. Objects that must stay are as before.
