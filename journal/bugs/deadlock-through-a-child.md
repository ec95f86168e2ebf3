# A deadlock that passes a future or a timed join does not end

Find `atomic/11`, by a model's test. It is open, as `deadlock-through-a-child`.

**How it showed.** A transaction's deadlock does not end if a holder in it waits for a `CompletableFuture`, in `firstOf` or in a timed `join`.

**Cause,** as the tester read it. The search ends at the holder, since it follows only a join with no limit and an executor's future.

**Fix.** None was tried, since lost writes and wrong answers came first.

**Test.** A case of `IndirectDeadlocksTest` is expected to fail.
