# An undoing made a waiter's condition true, and did not wake it

**Finds:** `history/03`, `threads/14` and `threads/10`, by a model's tests.

**How it showed.** A waiter slept for ever beside a free place: after a notified thread's release was undone for a lost record (03), after
its hold was refused (14), and on a private lock after a holder's write was undone (10).

**Cause.** Only the death of a notified holder passed its notification on. No other way of putting state back looked at the waiters.

**Fix.** It is all in `Restorer`, which every undoing goes through. An undone hold passes its notification on. Any other undoing that changes something wakes all
waiters of the monitor. A thread that waits on a private lock fails, and so does one that is about to and has read under that lock before the undoing.

Waking a private waiter would need its lock, which a dead thread may hold, or an interrupt, which could not be told from a real one.
Failing only those that had read an undone field does not work: a method with a `synchronized` block keeps no record of the fields that it reads.

**Tests.** `LostWritesTest.aRepairWakesAWaiterWhoseConditionItMakesTrue`, `UndoingTest.aRefusedWaiterPassesItsNotificationOn` and
`aPrivateWaiterDoesNotSleepOnAnUndoneValue`.

**Cost.** A private waiter fails at any undoing that changes its object, even in fields that it does not wait for.

**The simulation.** `NoWaitIsLost` catches the new mutant `no-notification-passed` (seed 194). It did not catch one that wakes nobody after a repair in 2,357 seeds,
even once takers wrote to other objects under the gate's monitor. The scenario `permit_comes_back` aims at that, and catches `no-wake-after-undo` in its first seed.

**Since then.** [Records travel with the thread](../keep.md), so no release is undone. The repair and its test are gone.
So is the mutant `no-wake-after-undo`, which 5,000 seeds missed on 0.5.0 and since. I tried to catch it with a refused call's write that a waiter had seen, but the `wait` saves that write.
The line that it took out stays, and no test is known to need it.
