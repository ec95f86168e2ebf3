# During a roll, a callback's change inside an added field's default is lost

**Find:** `upkeep/11`, by a model's test.

**How it shows.** New code adds to `booking.carriers`, a list that the lender's class lacks. After the roll the list is empty.

**Cause.** The borrower's initialiser had made the list, so it had no original, and nothing went back.

**Fix.** The reader lists the objects that it has given defaults. One of those goes back if something without an original has changed beneath it.

**Tests.** `LoansBetweenVersionsTest.aChangeInsideADefaultGoesBack`.
