# A constructor hung at a plain object's `synchronized` method

A model's test found it. It was named `constructor-deadlock`.

**How it showed.** The holder of that monitor called the object being made, and neither went on.

**Cause.** Only a block names its monitor to the probes.

**Fix.** A probe goes on to the one thread in the same object that has a plain monitor and is in the class of the blocked method.

**Test.** `MakingTest.alsoIfTheMakerNeedsItForASynchronizedMethod`.

**Cost.** A stack trace of each such thread for each probe. If the true holder is in another object, a holder of another instance can be taken for it, and is let in early.

**What is left.** A latch or a `CompletableFuture` has no owner to follow. A time limit was not built, since it would fail the callers of every slow constructor.
