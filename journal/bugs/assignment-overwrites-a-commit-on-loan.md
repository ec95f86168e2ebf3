# An older assignment overwrote a commit on loan

Find `core/04`, by a model's test.

**How it showed.** Holders read "booked", and the saved state was "planning".

**Cause.** A settler keeps the monitor while it waits for a stamp. A call that saved then wrote the value that the hold had remembered for it.

**Fix.** The commit ends the `SharedHold`, under the saver's claim.

**Test.** `LeftTasksTest.anOlderAssignmentDoesNotOverwriteACommitOnLoan`.

**Cost.** None known.
