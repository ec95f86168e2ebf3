# A `finally` around a failed hold is undone, so a flag stays set (open)

Find `design/11`, by a model's test. Its name is `handler-outside-the-block`.

**How it shows.** A method sets `busy`, takes the monitor, and clears `busy` in a `finally`. Its client dies in the block, and every later call answers "busy".

**Cause.** A dead thread releases nothing, so the handler writes as part of the hold.

**A fix that was taken back.** Commit 340b768b kept a handler's write to a field that the call had changed before the block, and that the hold had not. It took that write for the taking back of the first.
That [lost acknowledged writes](handler-keeps-what-the-hold-took.md), which is worse than a flag that a crash would also leave set.

**Test.** `ObjectFailoverTest.aFinallyAroundAFailedHoldStillCountsDown`, which is marked.
