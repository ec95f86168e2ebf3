# A save failed on an assertion in `compareTo`

A model's test found it (`keeper/04`), in the fix of [`unchecked-edit-of-keys`](unchecked-edit-of-keys.md). No release has it.

**How it showed.** `compareTo` threw `AssertionError` for a pair that the program never compares. The save compared them, and the write was undone.

**Cause.** The save took only some kinds of throwable for "these are no keys".

**Fix.** It takes all but a thread's failure and a lack of memory. `check-app` shares that code.

**Test.** `MisreadingTest.aSaveSurvivesElementsThatCannotBeCompared`.
