# A crash lost a permit that a `finally` was sure to release

Find `latch/04`, by a model's test. No release had it.

**How it showed.** A node died between `acquire` and a `finally` that releases. The permit stayed taken for good if a `synchronized` block, a lock's own `finally` or an `assert` came before the
release, if the release was in `Weft.uncancellable`, or if a resource such as `new Permit(slots)` made it.

**Cause.** `ReleasingFinallys` took a handler's first `athrow` for its end, and each nested block has one of its own. It knew a semaphore by its field's name, and a wrapper has another. It followed no lambda.

**Fix.** It follows the handler's control flow, and counts a release that no path misses. The same is asked of the lambda of `uncancellable`, and of a wrapper's method. A wrapper stands for the semaphore that it was made with.

**Not chosen.** The find proposed to take any field of another class for any semaphore. A resource of one semaphore would then free another's permit that was handed on.

**A wrong first version** took a variable that the `finally` itself sets for one that was settled before the call, and so freed a permit that was handed on.

**Test.** `ReleasingFinallysTest`. Nine of its ten forms that are sure to release failed before the fix. Six forms that may hand the permit on keep it taken.

**Cost.** More reading of class files, once for each place that takes a permit. A release in only some arms of a `switch` in the `finally` now counts as conditional, like one in an `if`.

**Left to [a later fix](helper-frees-a-handed-on-permit.md).** A plain helper counted even if it released by a condition.

**A doubt about a test.** The [earlier fix](permit-too-many.md) changed the program of `aFailoverDoesNotDoubleAPermitThatARunningCallHasHandedOn`. The old one released its permit twice, in a `finally` and from outside,
so it has a permit too many with no failover too. `aPermitThatIsReleasedTwiceCountsTheSameWithAndWithoutAFailover` now runs it both ways.
