# A write after the deletion of an unsavable state vanished

Find `objects/02`, by a model's test.

**How it showed.** The method returned, and its field was 0.

**Cause.** The deletion was noted only by the bytes of a trial save.

**Fix.** `DeletedBody` goes by the marks and the barrier if it has no bytes.

**Test.** `TaskOutcomesTest.soIsAWriteAfterTheDeletionOfAStateThatCannotBeSaved`.

**Cost.** To clear the unsavable field after the deletion is refused too.
