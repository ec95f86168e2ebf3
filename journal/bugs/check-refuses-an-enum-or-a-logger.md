# An enum's body or a logger made `check-app` refuse the running application

Find `upkeep/08`, by a model's test.

**How it showed.** "Could not initialize class", for the unchanged jar.

**Cause.** A proxy refused each method of the thread runtime that its list lacked, and the list lacked `memoiseFrame`. The refusal ruined the class in its static initialiser.

**Fix.** The list is gone. The check loads scratch copies over `NoCluster`, which implements the runtime's interface, so the compiler asks for a decision on each new method.

**Test.** `AppCheckTest.aLoggerAnEnumsBodyAndSharedKeysAreCheckedAndPass`.

**Cost.** None.
