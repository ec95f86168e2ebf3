# What a review of moving objects found

`MovedVariablesTest` shows what is fixed. Before the fix, six of its seven first answers were wrong, with no error.

| a frame that had moved | cause | now |
| --- | --- | --- |
| did not find its ticket in a list, or its record by `==` | `Aliases` copied any immutable part of the state. But one without `equals` has an identity | It stays (`Lookalikes`) |
| read old elements in a loop over `map.values()`, or missed a key of an `EnumMap` | `Cursors` took the rest of any iterator in advance | It stays, unless that rest is fixed |
| read old elements in a loop over `Arrays.asList(array)` | the same | It goes on in the array |
| got `UnsupportedOperationException` from a helper's `iterator.remove()` | only the shared class was searched for that call | It stays if its class passes an iterator on |

A loop over a map's values or entries now moves as the map and its position.

## Found later in the same review

| what | cause | now |
| --- | --- | --- |
| Undoing a hold that had moved failed the waiters that had a part of a changed field | The primary loaded only the held state, so the saved one had no `ObjectTable`, and `FieldRestorer` replaced every part | That table's objects go with the shared values |
| A holder's frame outside the hold failed as it was resumed, if it had a part in a variable | All the holder's frames shared values, but the berth goes when the hold ends | It stays |
| A record that a helper class compared by `==` was copied | Only the shared class was searched | So are the methods that it names, and theirs (`CodeInReach`) |
| One dead waiter kept its object locked while any other object landed | One time of progress for the node | Only earlier landings count |
| A deploy after an abandoned roll skipped the machines that were done | The notes had no date and no command | They count for the same command, for an hour |
| A stub went on in an object that was made anew | [See there](../moving.md#an-object-that-is-made-anew) | It fails |

## Suspicions that were settled

| what | shown by | now |
| --- | --- | --- |
| A record that an interface's method compared by `==` was copied, so the answer was wrong | `MovedVariablesTest` | A frame with such a part stays if its class gives objects to an abstract method of the application's |
| A frame that was older than a remote block of its own thread failed as it was resumed | the same | It stays. So does a younger one with a part, since nothing tells them apart |
| An usher that could not take the monitor at once wrote its life mark later, perhaps into a new object | **no test**; it needs a stuck thread, a move and a deletion within a moment | The mark is written at once, and those waiters are checked against it |
| A frame whose voucher had once come late never moved. Under `peak` that held one drain of a few until its deadline | `suspected_holder_moves` | An acquitted frame is as any other |

## Drains under `weft check`

A run of `--nodes 6 --faults drain,roll,crash-in-drain --seed 5` on overloaded cores failed 5,320 plans at deadlines, and had about 60 spurious wake-ups.
Its median plan took 4 to 50 s throughout, against a deadline of 15 s. So up to 215 objects of a node had a queue at `synchronized (this)`, and none of those could leave.
A second run, with four nodes at 60 plans a second, traced each waiter.

| what | cause | now |
| --- | --- | --- |
| Holders and other threads that could move failed with a queue | Only an object's oldest queuer was failed, one a second, and none while the queue advanced. Then every thread on the node was | The queues are a stage of their own, and are named (`QueuesAtBlocksTest`) |
| 298 waiters woke spuriously, 283 of them on a node that had just been restarted | 259 had reached it, and took 2 to 10 s from there to the wait set. The usher took them for dead | It waits for one that is being unpacked (`SlowDestinationTest`). The other 39 were late on their way, and [would still wake](../../docs/known-issues/late-waiter-wakes.md) |
| A drain never ended, with nothing on its node but 30 dead threads | Each had died dormant while its hold was on offer. The hold was then taken, and reviews stopped just before the frame left | A thread that died with a hold is polled until its frames have left (`SlowDestinationTest`) |

A wrong guess: that the nodes' lag made the waiters late. The first drain, with 800 ms of lag, woke none. The shards' owners showed that nearly all had gone to a restarted node.

Not built: an usher that stays for as long as nobody queues. It would cover the other 39, but a waiter's death would then make `tryLock` fail for that long.

## Open

- `CodeInReach` does not find the override of a method that has code. A record that only such an override compares by `==` is still copied.
- A moved loop over a set or a queue throws no `ConcurrentModificationException`. Nor does one over a list that changes while the frame is a stub. Java does not promise one either.
- A frame that queues at `synchronized (this)` [stays](../../docs/known-issues/queue-at-a-block.md). The cure is to make that a place to unwind, in the weaver, with a new kind of resumption.
- A node that has just been restarted on full cores can take 8 s over its first resumptions and offers. What it waits for is not known; [its proofs](proofs-on-a-cold-node.md) are a guess.
  A head that is pinned for such an offer cannot leave, and after 4 s its origin fails it as "held up by a failure". One roll failed 30 movable waiters so. It has no test of its own.
- A frame of a class that is not plain keeps its Java thread once it has been suspected while it ran. So it stays.
