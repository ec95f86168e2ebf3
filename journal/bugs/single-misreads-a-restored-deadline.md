# Without the agent, `within` misread a deadline that a handler had restored

A model's test found it (`signals/13`).

**How it showed.** On the main thread, a handler interrupted itself and threw. `within` left the status set, or let the exception pass in place of a timeout.

**Cause.** Nothing sees such a thread interrupt itself. A status that came on was taken for a new interrupt, and one that went off and on again for unused.

**Fix.** An `InterruptWatch` announces the interrupts from other threads, so any other is the thread's own. As the limit passes, the thread's stack says whether the status ends a wait.
If it did not, and the body throws with the status set, nothing tells the two cases apart, and `within` refuses (`PlainSignals.wasUsedUnseen`).

**Cost.** That refusal is new, and also meets a body that computes past its limit and then throws for its own reasons. The exception is its cause.

**Tests.** `SignalsWithoutTheAgentTest.aDeadlineThatTheMainThreadRestoresEndsWithItsScope` and `itTurnsAnExceptionWithNoCauseIntoATimeout`.
