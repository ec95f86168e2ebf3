# A refused result leaves a block's writes

`refused-after-a-block`. A model's test shows it. Open, and no fix has been tried.

**How it shows.** A method takes two items from a list in a `synchronized` block, and returns them as a view. The caller gets `RefusedError`, and the items are gone.
The same code in a `synchronized` method is undone.

**Cause.** The block is released before the result is copied. Another thread may have seen its writes by then, so they cannot be undone.

**What a fix needs.** Another kind of error, as for a result that only the caller cannot read. But the released docs promise `RefusedError` here, and programs may catch it.

**Test.** `BesideAHolderTest.aCallWhoseBlockHasWrittenIsNotRefusedUnlessThatIsUndone`.
