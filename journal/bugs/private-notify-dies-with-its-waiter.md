# A notification on a private lock was lost with its waiter (core4/03)

A model's test found it.

- **How it showed.** The notified one of two takers failed before it had the lock back. The other waited for ever beside the item.
- **Cause.** The JVM's wait returned, and the poll after it threw, with the notification used up.
- **Fix.** The substitutes for `wait` and for each `Condition.await` poll themselves. If that throws, they notify once more, while they still have the lock.
- **Test.** `FailedLockUsersTest.aWaiterThatFailsAfterItsNotificationPassesItOn`, seen failing.
- **Cost.** A second poll after each private wait, and perhaps a spurious wake-up when a waiter fails.
- **Left.** A thread that fails after it has woken has used its notification, as one that throws there does in one process.
