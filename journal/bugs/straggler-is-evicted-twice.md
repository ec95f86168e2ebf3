# A node that kept freezing was evicted again and again

A model found it, when another fix changed the simulation's timing and `SimulationTest.aStallingNodeIsEvictedOnce` failed.

**How it showed.** The scenario `straggler_goes_on` evicted its node two or three times. On 0.5.0 it does so in 9 seeds of 200, but not in the five that the test runs.

**Cause.** The map takes each joiner for sound. The node said otherwise only at its next look, a second later, and by then it could lead a shard again.

**Fix.** `ConditionWatch` reports at its first view. None of 600 seeds then failed.

**Test.** That test, unchanged.
