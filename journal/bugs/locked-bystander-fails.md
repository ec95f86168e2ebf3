# A bystander under a private lock fails its object over

Find `core5/02`, by a model's test of [the fix for `record4/01`](undone-write-comes-back-under-a-lock.md). 0.5.0 did not have it. It is open as `locked-bystander-fails`.

**How it showed.** A call read one key of a `ConcurrentHashMap` under a private lock. A transaction then changed another key, and threw. The call put its own key, and the object failed over, which also failed a waiter.

**Cause.** `UndoneReads.noteIfUnderLock` goes by fields. It cannot tell which key the call has read, or when.

**Not fixed.** Two repairs were weighed by reading the code, and neither was built.

- Spare the call if the transaction has used no private lock. But the lock inside a `Hashtable` or a synchronized wrapper is not reported, nor is one that library code takes. A call that shares such a lock could bring an undone write back.
- Spare the call if it took its lock before the transaction began. It can still read the transaction's write later, from a concurrent map.

The failover loses no acknowledged write, whereas the bug that it prevents saved an undone one. So that fix stays.

**Test.** `BystandersOfAnUndoingTest.aCallUnderAPrivateLockChangesAnotherKey`, which is marked.
