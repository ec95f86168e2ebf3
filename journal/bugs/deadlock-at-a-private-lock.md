# A transaction that waits for a private lock stays deadlocked

Find `atomic/10`, by a model's test. It is open, as `deadlock-at-a-private-lock`.

**How it showed.** A deadlock does not end if the transaction in it waits for a `Lock` or a plain object's monitor.

**Cause,** as the tester read it. Only a transaction that queues for a shared monitor starts the search for deadlocks. This one is blocked in the application's code, where nothing hears of it or can wake it.

**Fix.** None was tried, since lost writes and wrong answers came first.

**Test.** A case of `IndirectDeadlocksTest` is expected to fail.
