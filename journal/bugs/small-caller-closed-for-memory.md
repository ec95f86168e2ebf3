# The console closed a caller that took no memory

**Found by** a run of CI, in which a model's test `HttpListenerTest.unfinishedHeadsAreBoundedOneByOneAndTogether` failed. The same code had passed CI before.

**How it showed.** Twenty callers sent large unfinished heads. A small request that connected after them was closed with no answer.

**Cause.** It looked like a race in the test, and was a bug. When memory was overdrawn, `Ration` closed its oldest holders, whatever they held. A connection's age starts again with its first byte.
If the listener accepted all 21 before it read any, the small caller became the oldest, and was closed although that freed nothing. A readiness probe could meet the same.

**Fix.** Only a share of at least the mean size is taken away. The search for it passes over smaller shares, of which there are at most 10,000.

**Test.** `HttpListenerTest.largeHeadsDoNotDisplaceAnEarlierCallerThatTakesLittleMemory` forces that order, and fails without the fix. The older test is unchanged.
