# Calls waited a minute for a proof that had already failed

**How it showed.** On a busy machine, a call after a failover neither ended nor failed in 60 s (`BesideAHolderTest`). On three cores that class's first call took 85 s.

**Cause.** A node's proofs share one lock. That of a class which uses large libraries went on to list every reason, and the first call of any class waited.

**Fix.** A node's proof ends at its first reason. Only `check-app` lists them all. That test, with its cluster's start, then took 16 s in place of 105, in one run each.

**Left.** A large proof that finds no reason still holds up the other classes' first calls.
