# `this::method` as a callback changes a copy, and is not refused

**Find:** `connect5/09`, by a model's test. It is closed, since [callbacks borrow](../callbacks.md). The reader marks the handle that such a reference has captured, so no bridge is needed.

**How it shows.** `dock.update(this::stamp)` returns, and the dock's booking is as it was. `booking -> stamp(booking)` is [refused](callback-changes-a-copy.md).

**Cause.** `CallsToSelf` finds call instructions, and a method reference has none. So it makes an ordinary call, whose arguments are unguarded copies.

**Tried, and undone.** `LambdaSites` gave a bridge to each reference that binds `this` to a method with a mutable parameter, and the bridge announced an `OwnCall`.
On three nodes the find was then refused, and a listener that only reads and `other::method` worked as before. But two plain programs that work without the bridge broke:

1. A listener `bus.on(this::got)` that sorts the list which it is given was refused, though the bus had made that list for it. The owner cannot tell that list from the dock's booking.
2. A saved listener was named by its bridge. After an edit that moved the reference to another class and kept the method, the bus no longer loaded.

**Not tried.** For the second, `AppLambdas` could name the target and find the bridge on loading. But the stored name does not say whether it was `this::got` or `other::got`.
For the first, the caller could guard only the arguments that are parts of its own state. That leaves a change to its local value lost.

**Tests.** In the differential suite's `Copies`, `aReferenceToAnOwnMethodChangesItsParameter` shows it. `aReferenceToAnOwnMethodMaySortWhatWasHandedOver` holds a later fix to the first program.
