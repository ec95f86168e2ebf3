# A semaphore gained permits

Find `threads/01`. A model's test found it.

**How it showed.** A method acquired, another frame released, and the method's thread failed. The permits came back twice. It also explains the left-over permit in `CrashTest`.

**Cause.** Only a release by the same frame ended a loan, and a dead frame gave permits back to any semaphore.

**Fix.** Any release ends a loan, the releaser's own first. A dead frame gives back only what is in the state, or what a handler would have released.

**Test.** `DeadHoldersTest.aPermitThatAnotherFrameHasReleasedIsNotGivenBackAgain`. `CrashTest` drains no permits and does not wait for the handler.

**Cost.** A look-up at each release while any permit is borrowed.

**A wrong turn.** At first a holder's release ended another's loan for good, also when that hold was undone. `BesideAHolderTest.aPermitThatACallHasOnlyBorrowedIsSavedAsFree` caught it. Restoring the loan at the undoing did not work, since the saved count had not changed and nothing was put back. So a holder ends only the loans of its own thread or hold.

**Left.** A permit that another thread releases under the monitor comes back twice if the acquirer's call then fails. A permit that a task still has when the acquirer's call fails is given back by both.
