# An uninterruptible waiter kept its object out of service

Known issue `uninterruptible-waiter`. A model's test found it.

**How it showed.** A thread ended with a `ReentrantLock`, so the object was discarded. Another was in `awaitUninterruptibly` on its condition, never left, and so the object was never loaded again.

**Cause.** Only an interrupt can wake a dead thread in the JDK, and that wait ignores it.

**Fix.** Inside an object, woven code waits interruptibly on the JDK's conditions, and the runtime holds the application's interrupts back meanwhile, as it does for `lock`. An interrupt from unwoven code ends the wait as a spurious wake-up, which `Condition` allows. Waiting again could miss a signal.

**Test.** `PrivateLocksTest.anUninterruptibleWaiterDoesNotKeepADeadHoldersObjectOutOfService` and `anInterruptDoesNotEndAnUninterruptibleWait`.

**Cost.** Two turns of the loop lock for each such wait.
