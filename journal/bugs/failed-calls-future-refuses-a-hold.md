# A failed call's future had a healthy hold refused (core5/10)

A model's test found it.

- **How it showed.** A call kept a future in a field while it ran, and failed. A reader or a holder in the object was then refused, since a future cannot be saved.
- **Cause.** The [fix of core4/09](private-lock-passes-on-before-the-undoing.md) made the field theirs, in place of undoing it.
- **Fix.** That of [core5/01](readers-save-half-a-hold.md). `KeptWrites` leaves out a field that cannot be saved, and the undoer takes it back.
- **Test.** `FailedCallsWritesTest.whatItLeavesUnsavableIsUndoneAndRefusesNoHolder`, seen failing.
- **Cost.** What a reader saw in such a field is undone. A release that comes before the fence is still refused, as it would be while the call lived.
