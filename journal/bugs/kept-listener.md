# kept-listener

Open. Test: the differential program `Borrowing.aKeptListenerThatRunsInItsKeeper`.

`dock.listen(() -> mine.number = 7)`, where `mine` is a part of the caller's state, changes only the dock's copy when the dock runs it later. 0.4.0 did the same.
The listener makes no call, so nothing compares its captured values. The same goes for a part in a declared field of an inner object.

It could be refused. When the listener is lent, its maker can tell a captured part from scratch data. That needs a look at the maker's state for each such call, and a mark in the keeper's saved state.
