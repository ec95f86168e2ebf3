# One scan shut a lazy singleton's worker out of the cluster

Find `stops/01`, by a model's test.

**How it showed.** Each run of its periodic task was refused until the node restarted.

**Cause.** The fix of `connect/03` marks a copy's tasks for ever, and exempted only static initialisers and pools' workers.

**Fix.** `LazySingletons` exempts what is started inside a static method that has no parameters and returns its own class, if that class has a static variable of its own type.
To end the mark with the scan would let a view's late task write to real objects.

**Test.** `ScanTest.aSingletonThatAScanIsFirstToUseServesEverybody`.

**Cost.** A stack walk for each task of a copy. The rule goes by the code's shape, so a worker that is started lazily in another way is still refused.
