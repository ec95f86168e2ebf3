# By reflection, a shared object's monitor was the JVM's

**Find:** `monitor-by-reflection`, by a model's test.

**How it showed.** Called by a `Method` or a `MethodHandle`, a holder's `wait` and `notifyAll` threw `IllegalMonitorStateException`, and `holdsLock` said false.

**Cause.** Such calls went to their substitutes only for a `Lock`.

**Fix.** They do for a monitor's methods too (`InvocationHooks`).

**Tests.** `Roundabouts.holdsLockByReflection` and the three after it, which no longer accept a refusal.

**Cost.** Each reflective call switches on its method's name.
