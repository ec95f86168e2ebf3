# A counter stalled an object with 30,000 threads in it

Find `stress/06`, found by a model's test.

**How it showed.** Calls that counted themselves and then slept fell to 40 a second.

**Cause.** Each return saved, and each save went through every frame with marks, although an earlier save had its change.

**Fix.** With over 256 threads active, a whole save sets the parked ones aside until they run again. A call whose changes are written while
it waits for its turn skips its own save. The limit is there because a frame that is set aside is not watched: beside a holder its marks count as changes.

**Test.** `CrowdedObjectTest.aCrowdThatHasChangedSomethingIsNotLookedAtOnceThatIsSaved`.

**Cost.** In such a crowd, a reader that has slept could save a holder's work, until [that was fixed](readers-in-a-crowd-save-the-hold.md).
