# Cancelling 30,000 plans at once failed many of them on a healthy cluster

Find `stress/05`, by a model's test.

**How it showed.** Up to 80% of the cancelled plans were "held up for 4 s by a failure", though nothing had failed.

**Cause.** A member said that it was busy only if its ready queue stood. Interrupted threads, and those that return after an interrupt, go through a queue of their own, so after a mass cancel that one had all the work.

**Fix.** `Backlog` looks at every queue for a carrier. Stopping a call's clock under load, as the find proposed, would make errors late when load and a fault meet, so it was not done.

**Test.** `CarrierLoopTest.aBacklogOfInterruptedThreadsIsOverload`.

**Cost.** None measured.
