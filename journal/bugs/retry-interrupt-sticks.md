# The interrupt of a thread with a `Retry` sticks on its origin

Find `record/02`, by a model's test. It is open, as `retry-interrupt-sticks`.

**How it showed.** The interrupt of a thread that has a `Retry` waits while the process that started it is frozen.

**Cause,** as the tester read it. Only the origin knows the attempt's ID. Every search looks for the handle's, which the attempt's node ignores.

**Fix.** None was tried, since lost writes and wrong answers came first.

**Test.** A case of `LateInFaultsTest` is expected to fail.
