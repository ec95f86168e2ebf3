# A delete was refused because of its own hold

It had no script. A model found it by reading the code, and a test showed it.

**How it showed.** A call was in an object and about to enter `synchronized (this)`. `Weft.delete` waited 2 s for it to leave, and was refused.

**Cause.** The deleter waited with the monitor, for which that call was queueing.

**Fix.** It lets the monitor go while a thread in the object queues for it, and queues again. The 2 s run from its first hold.

**Test.** `MakingTest.aDeleterDoesNotKeepTheMonitorFromTheCallThatItWaitsFor`.

A caller that had the monitor before cannot let it go, and is still refused, as the manual says.

**Cost.** None.
