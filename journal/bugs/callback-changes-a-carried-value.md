# During a roll, a callback cannot change a value that its lender only carries

**Find:** `upkeep/12`, by a model's test.

**How it shows.** The call ends in `ClassCastException`, which names `OpaqueValue`.

**Cause.** The lender read the changed list as a list, and had that codec fill its opaque original.

**Fix.** Such a change is read as bytes, and replaces the head and the parts of the original. The search for what today's classes can reach had also forgotten that a reply's numbers go on from the request's.
A callback that moves a carried value into a field which the lender knows is refused before anything is stored, since old code could not use it.

**Tests.** `LoansBetweenVersionsTest.aCarriedValueChangesThoughTheLenderLacksItsClass`, `aNewObjectInAnOldFieldAndAnAddedOneIsReadWhole` and `aCarriedValueMayNotMoveToWhereOldCodeWouldUseIt`.

**Rejected.** The borrower could send the holder back with a new value. But a booking that was not lent may carry the same list, and would keep the old one.
