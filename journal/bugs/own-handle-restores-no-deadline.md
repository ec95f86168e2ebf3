# Interrupting oneself by one's handle restored no deadline

A model's test found it (`signals/14`).

**How it showed.** A limit ended a `sleep`, and the handler called `Weft.currentThread().interrupt()`. The plan then booked after its limit, and the status stayed set after `within`.

**Cause.** Only `Thread.interrupt` led to `Signals.interruptSelf`. A handle sent an ordinary interrupt, even to the calling thread.

**Fix.** `OtherThreads.interrupt` and `PlainThreads` call `interruptSelf` for the caller's own thread. That costs one comparison for each interrupt.

**Tests.** `MixedSignalsTest.aThreadThatInterruptsItselfByItsHandleRestoresItsDeadline`, and its twin in `SignalsTest`.
