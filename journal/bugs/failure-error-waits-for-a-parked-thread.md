# A thread that had seen a lost write got its error only when its `wait` ended

Find `review/03`, by a model's test.

**How it showed.** Threads in `wait(10000)` on a healthy node got their errors 10 s after the kill that lost a write which they had read.

**Cause.** A thread looked for lost records only at its own next step. Heartbeats meanwhile counted it as making progress.

**Fix.** `LostRecords` sweeps the heads ten times in the 5 s after each view, asks about records whose term is over, and looks at those heads in every tick
until the fate is known. Records inherited from an interrupt count too. One sweep for each piece of news, as the find proposed, would miss a head that arrives later with a record already known to be lost.

**Test.** `ParkedThreadsTest.aSleeperFailsWhenAWriteThatItHasSeenIsLost`.

**Cost.** Ten sliced passes over a member's threads after a view. Not measured.

**Since then.** [Records travel with the thread](../keep.md), so no release that a surviving node has seen is lost or undone. This fix and its test are gone.
