# A thread's death closed a `FileChannel` for everybody

Finds `clients/07` and `history/08`. A model's test found them.

**How it showed.** After a kill, every later use of the channel threw `ClosedChannelException`.

**Cause.** Each dead thread was interrupted to wake it, also while it ran.

**Fix.** Only a parked thread is interrupted, and the status is taken back before its next step that may reach the outside.

**Test.** `DeadHoldersTest.aDeathClosesNoChannel`.

**Cost.** A dead platform thread that blocks in a channel or a selector is not woken, and keeps its locks until that returns.

**Left.** One JDK call that first parks and then uses a channel can still meet the status. A socket channel that a dead virtual thread waits on is closed.
