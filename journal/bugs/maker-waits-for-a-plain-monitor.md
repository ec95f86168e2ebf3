# A maker hung on a plain object's monitor, or on a future

The rest of `threads/09`. A model's test found it.

**How it showed.** A constructor needed `synchronized (lock)`, whose holder was calling the object being made. Two load hooks called each other through an executor. Both hung for ever.

**Cause.** A waiter is let into an unfinished body only if probes prove a cycle, and a probe ended at such a wait.

**Fix.** A woven block notes its object before it locks. A probe that finds the thread blocked asks the waiter, and the other threads in that object, whether they hold it.
Each answers on its own Java thread with `Thread.holdsLock`, so the edge is exact. An executor's future names the thread that runs it, so a probe follows that too.

**Tests.** In `MakingTest`: `soIsTheHolderOfAPlainObjectsMonitor`, `soAreHooksThatWaitForEachOtherThroughAnExecutor`, and `butNobodyWhileAnotherThreadHasThatMonitor`.

**Cost.** A block on a plain object looks its thread up twice more.

**Open.** `MakingTest.alsoIfTheMakerNeedsItForASynchronizedMethod` is expected to fail. These still hang:

- A `synchronized` method of a plain object, or a lock in the JDK. The JVM takes it before any woven code runs. The JDK's internal thread snapshot names the object, but walks
  the stack of a virtual thread that may be mounting, and was not tried. Turning such methods into blocks would change their modifiers, and with them default serial versions.
- A `CompletableFuture`, a latch or `wait`. Any thread may end those, so no cycle can be proved. Letting the waiter in after some time loses its writes to the rest of the constructor.
