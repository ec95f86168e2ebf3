# An interrupt sent a thread to the back of a fair lock's queue

Find `threads/12`. A model's test found it.

**How it showed.** The first of two queued threads was interrupted, and got the lock second.

**Cause.** `lock()` is a loop of `lockInterruptibly()`, so that a dead thread can be woken.

**Fix.** While it queues, the segment keeps a living thread's interrupts, as it does for a socket.

**Test.** `PrivateLocksTest.anInterruptedThreadKeepsItsPlaceInAFairLocksQueue`.

**Cost.** Two holds of the loop lock for a contended `lock()`.

**Left.** An interrupt from the JDK's own code, such as `Future.cancel` in the same process, still costs the place.
