# A subclass of Semaphore was saved with a permit too many or too few (super-permits)

A model's test confirmed this suspicion from [the fix for subclasses of locks](lock-subclass-two-holders.md).

- **How it showed.** An object was loaded afresh during a call. A subclass with 2 permits then had 1 if the call had used `super.acquire()`. It had 3 if the call
  had given its permit back by `super.release()`, or if an override of `acquire` called `tryAcquire`.
- **Cause.** Loans were counted at each virtual call. So a call on `super` was not counted, and an override's call on `this` was counted again.
- **Fix.** An override's calls on its own semaphore are not counted. Calls on `super` are, if the semaphore's class overrides none of these methods.
- **Test.** `FailedLockUsersTest.aPermitOfASubclassIsSavedAsFreeOnce`, seen failing.
- **Cost.** A look-up of the class at each call on `super`.
- **What that left.** In a class with an override, another method's call on `super` was not counted. Permits are now counted only where the JDK's own method runs: `alsoIfItIsTakenOnSuperBesideAnOverride`.
  The override may call that method, as the test's `Wrapping` does, and it would then count twice. Counting only where the JDK's method runs would lose what
  the caller's `finally` says about the permit. It needs a bracket round every counted call, which was not written.
