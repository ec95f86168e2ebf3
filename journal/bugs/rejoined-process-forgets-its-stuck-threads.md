# A process that joined again forgot its stuck threads

The rest of find `history/04`. A model's test found it.

**How it showed.** A node was paused until it was evicted, with a holder in library code. It joined again, and the lock was given out while that thread still ran on a member with a lease.

**Cause.** The list of stuck threads belonged to the incarnation.

**Fix.** The next incarnation takes over the threads that may still run the application's code, and lists their monitors and private locks until they have stopped (`Fencing.succeed`). A listed monitor that a living thread has by then takes no newcomer into its queue. Otherwise a busy one would pass from hand to hand for ever.

**Test.** `DeadHoldersTest.aNodeThatHasJoinedAgainKeepsTheLocksOfItsStuckThreads`, which now also has a living holder at the joining.

**Cost.** Callers wait for such a thread, as for any stuck one.

**Limit.** While the process is evicted it has no lease, and its locks pass on. Whoever has one or queues for it when the list arrives still gets it. Only a fencing token protects outside systems then.

**Not chosen.** Making a thread that has been granted the monitor wait for the list: a dead waiter is listed while it queues behind that very thread.
