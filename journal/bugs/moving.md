# What a review of moving objects found

`MovedVariablesTest` shows what is fixed. Before the fix, six of its seven first answers were wrong, with no error.

| a frame that had moved | cause | now |
| --- | --- | --- |
| did not find its ticket in a list, or its record by `==` | `Aliases` copied any immutable part of the state. But one without `equals` has an identity | It stays (`Lookalikes`) |
| read old elements in a loop over `map.values()`, or missed a key of an `EnumMap` | `Cursors` took the rest of any iterator in advance | It stays, unless that rest is fixed |
| read old elements in a loop over `Arrays.asList(array)` | the same | It goes on in the array |
| got `UnsupportedOperationException` from a helper's `iterator.remove()` | only the shared class was searched for that call | It stays if its class passes an iterator on |

The price is that a drain's deadline fails these threads. A loop over a map's values is common. It could move as the map and the keys that are left.

## Open, and seen on a cluster

Each fails a thread with `ThreadFailedError`. The program is [a patch](../attempts/moving-probe.patch).

- **Undoing a hold that has moved fails the waiters that have a part of a changed field.** With no move they go on, if their own part is unchanged.
  `MovingFrames.landHeld` loads the held state, so the saved one has no `ObjectTable`, and `FieldRestorer` replaces every part. The cure is to send that table's objects among the shared values.
- **A holder's frame that is outside the hold fails as it is resumed,** if it has a part in a variable. `A.outer` calls `B`, which calls the synchronized `A.inner`.
  `MovingFrames.pack` lets all the holder's frames share, but the berth goes when the hold ends. Such a frame should stay.
- **A method that is in `Weft.within` cannot unwind,** so it does not move.

## Open, by reading

- `Lookalikes` searches only the shared class and its superclasses for `==`. A record that a helper class compares so, or that is the key of an `IdentityHashMap`, is still copied.
  Likewise an iterator that is passed on as an `Object` may still be asked to remove.
- A moved loop over a set or a queue throws no `ConcurrentModificationException`. Nor does one over a list that changes while the frame is a stub.
- A waiter that comes after the usher's 2 s has a spurious wake-up only if it has no part in a variable. Otherwise it fails, since the berth is closed.
- `lastProgressNanos` in `Landings` is one for the node. So one dead waiter keeps its object locked for as long as any other object lands.
- `RollNotes` has no date and no command. A new deploy after an abandoned roll skips the machines that are done, says so in one line, and ends with "Every machine has been rolled."

## Why `moved-call-in-a-new-object` stays

A key beside the object is more than it seems. It must follow a return that a failover loses, and be read and deleted from a borrower.
It must go when a hold or a transaction deletes the object and makes it anew, which writes no deletion. Backups, restores and the counts of objects must pass over it.
A table in the primary's memory needs none of the last, but a failover loses it. Then either the bug is back, or all stubs of the shard must fail.
Failing them is sound, since frames that had not moved would have died with that node. The judges of the simulation and of `weft check` would have to allow it.
