# A failed call overwrites the write that its caller made after the error

Find `core5/07`, by a model's test.

**How it shows.** A call without the monitor runs `rate = slowLibraryCall()`, and its thread fails. The caller gets the error and sets the field, which is acknowledged. Then the dead frame comes out and stores.

**Cause.** Nothing stops a dead frame's store. The fence undoes it, unless a living call has saved the object whole or marked the field, or may have seen it by way of a private lock.
It stayed beside writers in 0.2.0 and 0.3.0. Since 0.4.0 a reader that takes no lock makes it stay too, if the object has used a private lock (`last/01`). That came with [the fix of core4/09](private-lock-passes-on-before-the-undoing.md), which I kept, since that loss needs no late store.

**Fixed in part.** For a while any reader made the store stay. [That is mended](readers-save-half-a-hold.md).

**A fix, undone.** The write barrier threw the thread's error before a dead call changed a field that a living frame had marked since. The first version cut a `finally` short, and left a `StampedLock` held.
The second gave handlers 200 ms, and passed the find's four cases. Another model's test then broke it, with one crash each:

- `recheck7/01`: the error came between the two stores of `todo.remove(0); slow(); done.add(job)`, under a private lock. The first was kept, so the job was in neither list.
- `recheck7/02`: `finally { lastUsed = now; POOL.add(connection); }` was cut short at its first store, and lost the connection.
- `recheck7/03`: a late `rates = fresh` still replaced a collection that had been changed since, and `compute` was checked only before its callback.

The first loses data with no later writer at all, so the fix was worse than the bug.

**Fix.** The store goes ahead, and the object [fails over](../failed-calls.md) first.

**Tests.** Five of `FailedCallsWritesTest`, from `aLateStoreOverwritesNoWriteThatFollowsFromTheError` on, and `ObjectFailoverTest`.
