# A lock that called super.lock() had two holders (core4/05)

A model's test found it.

- **How it showed.** With no fault, a second thread got a lock that was held between calls. With only `super.unlock()`, the thread's end failed all others in the object.
- **Cause.** No call on `super` had a substitute, so its hold was not counted.
- **Fix.** Such a call goes to the same substitute, with a handle that makes the call (`SuperLock`). A substitute counts only if nothing inside the call has changed the thread's count. That also mends an override of `lock` that calls `tryLock`, which was counted twice.
- **Test.** `PrivateLocksTest.aSubclassOfALockHasEachHoldCountedOnce`, seen failing.
- **Cost.** Two look-ups of the frame at each call of a lock that is not the JDK's, and a handle for a call on `super`.
- **Not taken.** Skipping only the call inside an override of the same method counts twice when that override uses a helper, or another of the lock's methods.
- **Left.** From the code, and not tried: a class file from before Java 7 can hold no handle, and is woven as before. A `Semaphore` subclass's `super.acquire()` has [its own entry](semaphore-subclass-miscounts.md).
