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

## Open

- `CodeInReach` does not find the override of a method that has code. A record that only such an override compares by `==` is still copied.
- A moved loop over a set or a queue throws no `ConcurrentModificationException`. Nor does one over a list that changes while the frame is a stub. Java does not promise one either.
- A waiter that comes after the usher has given up has a spurious wake-up, or fails if it has a part in a variable. `weft check` saw 13 such wake-ups among 10,500 waits, on full cores. That lateness caused them is a guess.
- A frame of a class that is not plain keeps its Java thread once it has been suspected while it ran. So it stays.
