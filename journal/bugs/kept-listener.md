# kept-listener

Fixed. Tests: the differential programs in `Listeners`, `Borrowing.aKeptListenerThatRunsInItsKeeper`, and the woven scenario `Listening`.

`dock.listen(() -> mine.number = 7)`, where `mine` is a part of the caller's state, changed only the dock's copy when the dock ran it later. 0.4.0 did the same.
The listener made no call, so nothing compared its captured values.

The write barrier now refuses the store. [The design](../callbacks.md#kept-listeners) says why a first attempt, which compared the copies, was dropped.
[A limit](../../docs/known-issues.md#a-kept-listeners-own-data-is-not-guarded) lists the copies that cannot be told from a listener's own data.
