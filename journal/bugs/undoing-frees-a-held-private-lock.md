# An undoing freed a private lock that was held

Finds `threads/03` and `leads/14`. A model's test found them.

**How it showed.** An undoing replaced a map's locks with free copies. The holder was between calls, or failed but still in library code, and a second thread got the lock.

**Cause.** A holder between calls was no occupant of the object. A holder in a call was failed, but not waited for.

**Fix.** A thread that pins an object is an occupant. If a field that it has reached is replaced, the object is discarded, and a delete waits for it. While a thread that the undoing has failed still runs, others wait before they take a private lock or monitor there.

**Test.** `PrivateLocksTest`.

**Cost.** Such a wait ends only at the next tick. A thread that holds another private lock does not wait, since that could deadlock.

**A wrong turn.** Waiting after the lock is taken would deadlock with a dead waiter on a `Condition`, which needs the lock in order to fail.
