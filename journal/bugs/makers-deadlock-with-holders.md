# Being an object's maker was a hidden lock

Finds `history/07`, `threads/02`, `threads/09` and `threads/13`, all by a model's test.

**How it showed.** After a delete, one thread had the monitor and waited for the maker, whose constructor queued for the monitor. A constructor
or hook deadlocked with the holder of another object. `weft deadlocks` showed neither. And any loading thread was let into any object whose
hook had made a call, and read an empty index.

**Cause.** No rule said who may make a body while the monitor is held, and cycles were guessed at, too often and too seldom.

**Fix.** The rules are in `docs/internals/lifecycle.md`. While the monitor is held, its holder makes the body. Every other wait for a maker sends
probes along the waits for makers, holders and joins, and ends only once two in a row have come back by the same waits. The tools show these waits.

Two other ways were dropped. Letting the holder into a body that another thread is constructing lets the constructor's `clear()` wipe the holder's
writes. Letting the constructor use the held monitor makes two holders.

**Tests.** In `MakingTest`: `theHolderThatHasDeletedAnObjectMakesItAnew`, `deletesAmongManyCallersEnd`, `aHolderThatTheMakerWaitsForIsLetIn`,
`aHookWaitsForAnotherThatDoesNotWaitForIt`, `hooksThatWaitForEachOtherAreLetInAndTheirWritesAreSaved`.

**Cost.** A new message. A waiter sends a probe at once, after 2 ms, and then less often, down to two a second. An untimed `join` takes the loop lock twice more.
Between a delete in a hold and the holder's next use or release, a call without the monitor waits, if the class has a hook or a constructor that calls application code.

Waits for a plain object's monitor and for futures have [their own entry](maker-waits-for-a-plain-monitor.md).
