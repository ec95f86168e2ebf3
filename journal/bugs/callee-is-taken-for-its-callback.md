# A callee's change to its argument is blamed on a callback that reads it

**Find:** `borrow/09`, by a model's test.

**How it shows.** `dock.book(booking, () -> show(booking.id))` books, and then throws `IllegalStateException`.

**Cause.** The argument and the captured value are one copy, and a comparison cannot tell who has changed it.

**Fix.** `BorrowedStores` looks at the stack at each store into such a copy. If only the callee has stored, the call ends as any that copies.

**Tests.** `UnseenStores.aCalleeChangesAnArgumentThatItsCallbackReads` and the three after it.

**Cost.** A walk of the other arguments of a call that lends, and of the stack for each such store.

**Rejected.** To give back only the callback's objects when both have stored. The result would need the callee's version of an object, and the callback's list the original, and a reply has one number for both.
