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

## Open

- `CodeInReach` does not find an override that is only called through its supertype. A record that only such a method compares by `==` is still copied.
- A moved loop over a set or a queue throws no `ConcurrentModificationException`. Nor does one over a list that changes while the frame is a stub. Java does not promise one either.
- By the code: an usher that could not take the monitor at once, beside a stuck thread, writes its life mark later. If the object was deleted in between, a late waiter goes on in the new one.
- A waiter that comes after the usher has given up fails if it has a part in a variable, since the berth is closed.
- A frame that is older than a remote block of its own thread on the same object counts as inside that hold. With a part in a variable, it fails as it is resumed.
