# A refused read undid its holder's later writes (partly open)

A model's test of [the fix for `chain/04`](refused-result-of-a-re-entry-is-saved.md) found it. Its name is `refused-read-undoes-a-hold`.

**How it showed.** A holder re-entered a `synchronized` getter, whose result was refused, and caught the error. It then changed the field that the getter had read. Its release was refused, and its hold undone.

**Cause.** The getter's marks were compared with the last save only at the release. By then the holder's own change passed for the getter's.

**Fix.** They are compared when the result is refused (`Saves.noteRefusedReentry`). A field that is as it was saved no longer counts.

**Still open.** A field that the hold had used before still counts. If it differs, nothing says who changed it. If it does not, the method may have taken back the holder's change.
Only a snapshot at each re-entry would tell, and every callback would pay for that.

**Tests.** `RefusedReentryTest.alsoIfTheHolderThenChangesWhatItHasRead` failed before. `orHasChangedItBefore` is marked.

**Cost.** One comparison for each such refusal.
