# A save waited for a key's monitor

**Find:** `core4/10`, by a model's test.

**How it showed.** The keys of a set had a `synchronized` `hashCode`. Under plain load the object hung after three calls.

**Cause.** The check for keys that have become equal, which came with the fix of `field/02`, hashes the live keys while all other threads are stopped. One of those had the key's monitor.
The check for keys that depend on transient fields did the same.

**Fix.** An object notes that its code has left a private lock. If another thread is in such an object, the save leaves the first check out, and makes the second on copies.
No data depends on the first, since a load keeps every key.

**Wrong guesses.** I meant to throw when the saver asks for a lock, or to mark the frames that hold one. Entering a plain object's `synchronized` method has no hook, so neither works.
Hashing copies for the first check too would run `readObject` and initialisers at each save.

**A bug of the fix.** My first check on copies compared only hash codes. A second tester's model had puts confirmed and then not found, with keys whose `equals` alone reads a transient field. It now tries `equals` on copies too.

**The undoing.** It adds the live keys again, and hung in the same way. Now a timer looks at the saver while it puts fields back beside private locks (`StuckUndoing`).
If it finds it waiting outside the runtime for a second, the object is given up. Its other threads fail and so unlock, and the next call loads the last save.
`MidwayTest.anUndoingDoesNotWaitForTheMonitorOfAKey` shows it. By hand it also held for a `ReentrantLock`, one held between calls, and a holder that spins. Calls whose locks the keys did not need went on.
It costs that second and those threads. Replacing the keys instead would fail the holders of keys at every undoing, also where nothing would have hung.

**Tests.** `MidwayTest.aKeyThatNeedsATransientFieldIsRefusedBesideAnotherCallToo`, and `MidwayTest.aSaveDoesNotWaitForTheMonitorOfAKey`, also after a load.

**Cost.** There, keys that have become equal are refused only at the next save that is alone in the object.
