# Once 4,096 timer methods waited on a node, no other timer fired

Find `stress/04`, by a model's test.

**How it showed.** 13,500 orders' timers waited at a gate that a later timer was to open. It never fired.

**Cause.** A firing kept one of 4,096 places for as long as its method ran, waited or queued.

**Fix.** There is no limit. Past 4,096 firings a node whose threads queue for a carrier starts one in a round in place of 64.

**Test.** `TimerSchedulerTest.timersThatWaitKeepNoOtherFromFiring`.

**Cost.** Each waiting firing is a parked thread, as any waiter is.
