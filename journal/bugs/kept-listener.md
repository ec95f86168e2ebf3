# kept-listener

Open. Test: the differential program `Borrowing.aKeptListenerThatRunsInItsKeeper`.

`dock.listen(() -> mine.number = 7)`, where `mine` is a part of the caller's state, changes only the dock's copy when the dock runs it later. 0.4.0 did the same.
The listener makes no call, so nothing compares its captured values. The same goes for a part in a declared field of an inner object.

It could be refused. When the listener is lent, its maker can tell a captured part from scratch data. That needs a look at the maker's state for each such call, and a mark in the keeper's saved state.

## An attempt

[A patch](../attempts/kept-listener-marks.patch) does that. It saves the mark under tag 15, and compares the marked copies around each later run of the listener.
It refuses a lambda, a declared field, a part in a new list and a run in a third object, also after a load. A listener that reads a part and counts in its own array still runs.

It is not applied, for these reasons:

- In its one run of `MemoryTest`, a node ran out of heap in `aSmallResultDoesNotWaitForAnEndlessStreamOfLargeArguments`. A build shared the cores. Whether the patch was the cause is unknown.
- One of the differential suite's 351 programs failed: the new `aKeptListenerThatRepeatsItsStore` did not catch the refusal. Its correction has not been run, nor have the linters finished.
- Its costs are unmeasured. A loan may walk the lender's state, a state with a mark is saved whole, and each run reads the marked copies twice.

It also misses a reference to a part's method, such as `dock.listen(log::add)`, which has no body to weave. Nor does it mark a returned listener, or a part that the barrier has not yet claimed.
No mark can cover a listener that an earlier release saved, since its bytes are those of a listener with data of its own.
