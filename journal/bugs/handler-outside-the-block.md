# A `finally` around a failed hold is undone, so a flag stays set (open)

Find `design/11`, by a model's test. Its name is `handler-outside-the-block`.

**How it shows.** A method sets `busy`, takes the monitor, and clears `busy` in a `finally`. Its client dies in the block, and every later call answers "busy".

**Cause.** A dead thread releases nothing, so the handler writes as part of the hold.

**A fix that was taken back.** Commit 340b768b kept a handler's write to a field that the call had changed before the block, and that the hold had not. It took that write for the taking back of the first.
That [lost acknowledged writes](handler-keeps-what-the-hold-took.md), which is worse than a flag that a crash would also leave set.

**Test.** `ObjectFailoverTest.aFinallyAroundAFailedHoldStillCountsDown`, which is marked.

**Why keeping only a constant store does not close it.** `dirty = true; try { synchronized (this) { flush(); } } finally { dirty = false; }` has the steps of the busy flag.
There the flush is undone, so to keep the store forgets earlier acknowledged work. And if the object's node is the one that is lost, the flag is saved and no handler runs, whatever the rule.
