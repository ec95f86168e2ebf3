# Two savers that had each other as keys waited for ever

**Find:** `core3/01`, by a model's test.

**How it showed.** Two shared objects kept each other in a `HashSet`, with a plain `hashCode` of their own. With a holder and a counter in each, and no fault, all threads hung.
So did both undoers after a client that held both monitors was killed.

**Cause.** A save beside a holder and an undoing read a copy of the last save while their object is frozen. That calls each shared key's `hashCode`, and a call keeps out of a frozen object.

**Fix.** A saver asks its keys as a load does. A key that has another saver answers from its saved state (`BodyMaker.peek`). Each saver claims its own object before it asks, so the last one to
close a ring sees the next one's claim, and does not wait.

A copy that hashes no key was considered. It would not do for an undoing, which must fill the live set.

**Test.** `UndoingTest.twoSaversThatAreEachOthersKeysDoNotWaitForEachOther`, which hung without the fix.

**Cost.** Such a question reads the key's whole saved state. A saver no longer loads a key that is not in the heap, if its saved state can answer.
