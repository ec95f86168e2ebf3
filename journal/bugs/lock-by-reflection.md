# A lock that was taken by reflection could not be given back

A lead from a model's reading of the code, shown by a model's test.

**How it showed.** A method took a `ReentrantLock` by `Method.invoke` or a method handle. The same thread's next call got `IllegalMonitorStateException` from `unlock`.

**Cause.** Only direct calls went to `Substitutes`, which counts the hold. Without that the thread loses its Java thread on the node, and the object is not pinned.

**Fix.** `LockHooks`. Woven `Method.invoke` swaps in the substitute, and so do `findVirtual`, `unreflect` and `bind`.

**Test.** `PrivateLocksTest.aLockThatIsTakenByReflectionIsHeldFromCallToCall`.

**Cost.** Two type checks at each `Method.invoke`. Such a handle is not direct unless its receiver's type is `Lock`.
