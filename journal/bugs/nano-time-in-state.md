# A saved `System.nanoTime()` was wrong on another machine

**How it showed.** After a reboot, Guava's `RateLimiter` in a shared object gave no permits, and a cache kept a price past its life.

**Cause.** The number counts from the machine's boot, and is saved like any other.

**Fix.** Woven code gets a clock that counts from a fixed date (`ClockHooks`). Each process reads the wall clock once, for its offset.

**Not chosen.** To refuse such state needs to know where a `long` came from, and Guava reads it through a `Ticker`. An offset in the cluster's folder would leave one machine's clock as it was, but be wrong after a restore elsewhere.

**Test.** `ClusterClockTest`.

**Cost.** Two processes differ by as much as their wall clocks did at their starts. A reading no longer compares with one of unwoven code, so the classes under `dev.weft` keep the machine's clock.
