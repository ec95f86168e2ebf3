# A transaction that ran again had lost its interrupt

A model found it by reading (the leads of `signals`), and a model's test showed it.

**How it showed.** An interrupt ended a transaction's `sleep`, and its `finally` then met a deadlock. The body ran again with no interrupt, and committed.

**Cause.** The interrupt came back only if the attempt ended with the `InterruptedException` itself, and no cancel or deadline had been used too.

**Fix.** The origin now asks whether an interrupt was pending as the attempt began, or has come since (`AttemptSignals`). The head's log of raised interrupts says so for other members, and an `InterruptWatch` for the origin's Java thread.

**Cost.** Each attempt takes the loop lock once more, and makes a few small objects. No message has changed.

**What we did not do.** To count the interrupt's *use*, as for a cancel, every member would have to see it and carry it, in a new format. Its arrival is known already.

**Tests.** `WaitingTransactionsTest.oneThatRunsAgainKeepsItsInterrupt` and `andOneThatTheJdkHasSent`.
