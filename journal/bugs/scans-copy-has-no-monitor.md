# In a scan, a `synchronized` method did not hold its monitor

Find `connect/04`, by a model's test.

**How it showed.** `holdsLock` was false, and `notifyAll` threw.

**Cause.** Those went to the real object's monitor.

**Fix.** A `ScratchCopy` has a lock of its own. The JVM's monitor, which the find proposed, does not do: the weaver leaves it out where a lock is known to be shared. A `wait` is refused, since it would never end.

**Test.** `ScanTest.aCopyHasAMonitorOfItsOwn`.

**Cost.** A lock for each copy. A copy's `@Atomic` method is still refused.
