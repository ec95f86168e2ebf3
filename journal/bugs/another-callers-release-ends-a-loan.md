# Another caller's release ended a loan, and a holder's did not (core3/09, and the rest of threads/01)

Models' tests found both.

- **How it showed.** A gave back a permit from an earlier call while B had borrowed one, and after a crash one was gone for good. And a permit that another thread released under the monitor came back twice if the acquirer's call then failed.
- **Cause.** Permits have no owner. Any release outside a hold was taken to repay the oldest loan, and none under a hold was, since that hold might be undone.
- **Fix.** No other thread's release ends a loan whose method releases that same field in a `finally` with no condition. A holder's release ends at once the loans that have no handler, and an undoing of the hold lends the permit again, before it compares the state.
- **Tests.** `DeadHoldersTest.aPermitFromAnEarlierCallEndsNoLoanThatItsBorrowerWillRepay` and `aPermitThatAnotherThreadHasReleasedUnderTheMonitorIsNotGivenBackAgain`, seen failing. `BesideAHolderTest.aPermitThatACallHasOnlyBorrowedIsSavedAsFree` covers the undoing.
- **Cost.** An uncontended lock at each acquire.
- **Wrong guess.** Ending the loan when the holder's frame ends is too early: its save may still be refused. And at first a holder ended loans with a conditional `finally` too, and then still those whose `finally` calls a helper, which lost a permit that 0.3.0 kept (`recheck3/04`, by a model's test; `DeadHoldersTest.aHoldersReleaseEndsNoLoanThatAHandlerMayRepay`).
- **What that left.** With a condition or a helper in the `finally`, a crash could still leave a permit too few or too many. The [one rule for permits](../permits.md) has replaced the guess: a release goes to a kept permit first. See `DeadHoldersTest.norOneThatItsBorrowersHelperWillRepay`.
