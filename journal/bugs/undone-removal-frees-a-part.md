# An undone removal or deletion left its parts free

**Finds:** `atomic/05` and `objects/16`, by a model's tests.

**How it showed.** An object gave a job to a task that ran later. A transaction removed the job, or deleted the object, and threw. The task then
changed the job and ended normally, but the state had a copy of the job without that change.

**Cause.** A part's claim ended as soon as a whole state without it was *encoded*, and all claims ended as soon as a deletion *began*.
An intent is encoded long before its commit. A release can also be refused after its encoding, for lack of memory, and its holder can die before the write.

**Fix.** Claims end only when nothing can bring the part back: after the write of a release, or at a commit (`Encoding.savedForGood`).
While a deletion can be undone, its parts are free only for the deleter and for the tasks of its hold. Its undoing makes them replaced parts (`Parts.deletionEnded`).

**Tests.** `StalePartsTest.aPartWhoseRemovalIsUndoneIsNotFree`, `norIsOneOfAnObjectThatARefusedHoldHasDeleted` and `norWhileTheDeletionMayYetBeUndone` fail without the fix.
`aCommitOrAReleaseFreesIt` guards the other side.

**Cost.** One more call for each whole save. An earlier task that changes a part between a deletion and its release is refused, even if the deletion is then saved.
To wait instead would hang a deleter that awaits that task.
