# After a failed call, a counter that was kept apart saved half of a hold (core5/08)

A model's test found it. No release had it.

- **How it showed.** A call did `views++` beside a holder, and failed. The next `views++` saved the whole object, so the holder's work stayed when that failed too.
- **Cause.** The [fix of core4/09](private-lock-passes-on-before-the-undoing.md) added a dead call's fields to the hold, so the counter counted as the holder's.
- **Fix.** That of [core5/01](readers-save-half-a-hold.md), at the same cost. If a living frame may have seen the fields, the undoer saves them by themselves.
- **Test.** `FailedCallsWritesTest.norDoesACounterThatIsKeptApart`, seen failing.
