# A dead call's write was undone after the next holder of its lock had told of it (core4/09)

A model's test found it.

- **How it showed.** A call booked an item under a private lock, and failed. The next holder of the lock saw the booking and confirmed it. Then the booking was gone.
- **Cause.** A dead thread cannot save as it unlocks, and the fence undid all of its fields that no living frame had changed. A look did not count.
- **Fix.** `DeadWrites` knows the marks of dead calls from the death until the undoing. A frame that has looked at one of those fields takes them over, and so saves them, before it leaves a private lock, uses another object or returns. The undoing hands them to such frames too, and leaves them in place.
- **Tests.** `FailedLockUsersTest.aDeadCallsWriteStaysOnceTheNextHolderOfItsLockHasToldOfIt` and `norIsItUndoneUnderThatHolder`, both seen failing.
- **Cost.** A failed call's writes without the monitor stay more often, as they always could. Until its fence, readers of those fields save, and can be refused if the state cannot be saved. Otherwise one look at an empty map at each of those points.
- **Not taken.** Holding private locks back until the undoing needs a wait after each acquiring, and a stuck handler of the dead thread would then block the lock for good.
- **Two gaps of the first fix,** which a second model's test reproduced (`recheck6/04`, `recheck6/05`). A reader left out a field that the monitor's holder had marked, for fear of saving half a hold, so the write went if that holder failed too.
  And a `synchronized` method marks no read of a plain value, so it took over nothing. Now a reader owes every such field, as the dead call would have, and a holder counts as having read them all.
  `alsoIfAHolderThatHasOnlyReadTheFieldFailsToo` and `alsoIfThatIsASynchronizedMethodWhichReadsAPlainValue` failed before that.
- **Taking over was the wrong means.** It caused [core5/01](readers-save-half-a-hold.md), [08](counter-kept-apart-saves-half-a-hold.md) and [10](failed-calls-future-refuses-a-hold.md). The writes now get a save of their own (`KeptWrites`).
