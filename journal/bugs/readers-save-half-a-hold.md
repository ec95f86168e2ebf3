# Two calls that only read saved half of a hold (core5/01)

A model's test found it. No release had it.

- **How it showed.** A holder was midway through a transfer. A call that had iterated the map failed, and another read it. Then the holder failed, and its withdrawal stayed.
- **Cause.** The [fix of core4/09](private-lock-passes-on-before-the-undoing.md) made a dead call's marks the changes of any reader. Marks include what was only reached, so the reader's changes met the holder's, and it saved the live state.
- **Fix.** Nothing is handed over. `KeptWrites` makes a save of its own, of those marked fields that differ from the last save and are not the holder's. It does so only in an object that has used a private lock, or if the call had permits. Without those, a reader could always see a write that was not yet saved.
- **Test.** `FailedCallsWritesTest.aFailedReaderMakesNoOtherSaveHalfOfAHold`, seen failing.
- **Cost.** In an object with private locks, each such reader and each new holder compares those fields until the dead call is fenced. If the dead call and the holder have both changed a field, it goes with the hold, unless the call only assigned it a plain value. What a reader saw there may be undone, as case 1 of the rule says. Keeping it would save half of the hold.
- **Not taken.** Leaving out dead frames with an empty log would not cover one that has also counted itself, or whose transient lock has marked all fields.
- **The same cause** was behind `core5/11`, also a model's find. There the dead call only kept the marks of a hold that it had released, so half a hold stayed in a field that was used only under the monitor. Its test is `FailedCallsWritesTest.norDoesACallWhoseSynchronizedMethodIsOver`.
- **The long check.** A 30-minute `weft check` had five violations of P7. A model then wrote `core5/20`, which shows the same symptom on the shape of the check's cells: a failed holder's unreleased write stays. That the five had this cause is inferred from that likeness. The tests are `norOneThatHasLeftABlockInWhichItWroteAnArray` and `norIfItOnlyCopiedTheArrayThere`. All three failed on commit 50fdae06.
