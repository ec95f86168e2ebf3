# A move ran a waiting timer's method a second time

Find `core/04`, by a model's test.

**How it showed.** After `weft cluster add`, objects whose timer method was in `wait` had two threads in it.

**Cause.** Only the primary's scheduler kept firings apart, and the object stayed on loan when its shard moved.

**Fix.** The object itself tells a firing that an earlier one is still in it. The later one joins that, without the monitor, and asks again.

**Test.** `MakingTest.aTimerThatWaitsIsNotFiredAgainWhenItsShardMoves`.

**Cost.** Each firing looks through its object's frames.
