# No interrupt reached `ExecutorService.close` after a cancel

A model's test found it (`signals/06`).

**How it showed.** A cancel or a deadline ended a `get` in a try-with-resources, whose `close` then waited for the task. A later interrupt did nothing.

**Cause.** `close` was listed among the waits that no interrupt ends, in which new signals are held back. But an interrupt makes it stop its tasks.

**Fix.** It is now one of the waits whose exception the JDK catches; see [signal-lost-in-a-wait](signal-lost-in-a-wait.md), also for the cost. A new signal sets the status there.
The first would then count again, so woven code notes its use as the exception leaves the `get`.

**Tests.** `MixedSignalsTest.anInterruptEndsAnExecutorsCloseAfterACancel`, the two after it, and their twin in `SignalsTest`.
