# Another thread's stage was undone with a hold or a transaction

Find `design/07`, by a model's test.

**How it showed.** A stage's future gave its result, and its write was gone.

**Cause.** The stage ran on the thread that completed the future, and so joined its hold or transaction.

**Fix.** `Standing` refuses it the held object, or in a transaction every object. The holder's frame is hidden meanwhile, or the stage would reach the fields with no call.

**Test.** `WhoseTaskTest.onlyATransactionsOwnStageIsPartOfIt`, `aStrangersStageCannotUseTheObjectThatItsThreadHolds` and `norByWayOfAnotherNode`.

**Cost.** A stage that was attached before the hold is refused too, even if it only reads. Each hand-over and each run looks its thread up.
