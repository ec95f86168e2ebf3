# A callback did not see what its own call had changed (partly open)

A model's test found it. Its name is `callback-reads-a-stale-copy`.

**How it showed.** `dock.each(b -> { dock.stamp(); name = b.note; })` read the note from before the stamp.

**Cause.** The callback has a copy, and `stamp` changed the original.

**Fix.** After a call of its lender, a borrower fetches the originals' changes. That is the [exchange before a signal](callback-signals-before-its-store.md) with the sides swapped.
The two are then in step, so a change after such a call is no longer an error. Twelve programs of the differential suite that expected one now agree with plain Java.

**Not chosen.** Failing each callback whose original has changed would refuse `dock.each(b -> dock.cancel(b.id))`. Fetching after every call would double the trips of all callbacks that only read.

**Still open.** The borrower does not hear that a third object has called the lender, nor of another thread's change.
A model's test (`latch/09`) showed that it also stays stale where no exchange can be made: after the lender has changed a concurrent map, or once the bound on comparisons is reached.

**Tests.** `Callbacks.readsWhatItsReentryHasChanged` and `Exchanges.takesTurnsWithItsLender`. `Exchanges.readsAfterAnIndirectReentry` is marked.

**Cost.** A round trip and a comparison after each call of the lender. If no lent value is its part, only the first is made.

**A bug of this fix,** found by reading it. During a roll, a fetched object could get a default for an added field, and a change inside that default went nowhere. The borrower now notes those, as it does the request's (`LoansBetweenVersionsTest.alsoInsideThatOfAFetchedObject`).

## Closed for the thread's own changes

The lender now tells the borrower when the thread comes back into it, by whatever way, and only then does the borrower fetch. So a callback that only calls third objects pays nothing, and a direct call costs one more trip: 2,000 took 170 to 267 ms, against 161 to 255 in 0.6.0.
A lock or a concurrent collection no longer stops a fetch, since no other thread uses the copy. Four programs of `Exchanges` that were marked or refused now agree with Java.

**Not chosen.** A bit in the thread's baggage would save that trip, and put callbacks on the path of every call.

**Still open** for another thread's change (`readsAnotherThreadsChange`). A callback may poll a volatile field of its argument, and no hook sees a read. To fail it afterwards would fail every reader beside a writer.
