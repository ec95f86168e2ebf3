# A save beside a holder split an immutable object, and an undoing missed a lookalike

**Find:** `core3/02`, by a model's test.

**How it showed.** Beside a holder, a call ran `current = open.get(0)` with an immutable ticket. After a failure `open.remove(current)` was false: the state had two tickets.
The same tester saw a failed holder's `active = docks.get(1)` stay, if the two docks looked alike and a call had written beside the hold.

**Cause.** Such a save takes the caller's fields from the live body, and the others from a copy of the last save. Only mutable objects pulled a field over to the live side. And a comparison looked only at bytes.

**Fix.** The copy gets the live immutable objects that the saved fields lead to, in the place of its own (`SavedCopy.replace`). A field also differs if it has another object than the one that was saved.

Counting immutable objects as parts would have been shorter. It would save a holder's half-done list whenever a call picks one of its tickets.

**Tests.** `FieldDiffTest.anImmutableObjectThatASavedFieldSharesWithAnotherStaysOne` and `aFieldDiffersIfItHasAnotherObjectThatLooksTheSame`. Both failed without the fix.

**Cost.** Such a save encodes the caller's fields once more, and goes through the copy if they share an immutable object with it. It was not timed.
