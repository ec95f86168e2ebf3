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
