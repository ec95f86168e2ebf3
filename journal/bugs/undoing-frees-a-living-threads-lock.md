# An undoing freed the lock or permit of a thread that lived on

Finds `chain/05` (new since 0.5.0) and `chain/06`. A model's test found them.

**How it showed.** `locks.get(gate).lock(); try { crane.lift(); } finally { locks.get(gate).unlock(); }`. An undone hold had removed that key, which came back with a free copy.
A second thread entered beside the first, and a semaphore ended with a permit too many. In `chain/06` the undone hold was the holder's own.

**Cause.** A frame whose values were known was judged by those alone, but a thread has a lock, a stamp or a permit without a value. And the saver was not judged at all.

**Fix.** The undoing asks the locks themselves (`HeldLocks`). One that is held stays the same object, so its holder goes on and nobody fails.
That cannot be done for a lock that the hold made, or for the transient lock of a replaced part. Then the frames that may hold it by their marks fail, and newcomers wait for them.
If one is the saver's, or may have a permit or a stamp, the object fails over: a failed call's `finally` would release the new semaphore, as it did in 0.5.0.

**Test.** `HeldLocksTest`. All three cases failed before.

**Cost.** One more pass over the changed fields' objects in an undoing. Nothing otherwise.

**Wrong turns.** The find proposed going by marks for every frame with a lock. That fails threads whose lock is in no danger, and still doubles the permit.
My first fallback was a failover for any lost lock. The test showed that a changed part with a transient lock is never put back in place, so an everyday undoing would have failed all who queued.
