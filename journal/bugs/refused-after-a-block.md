# A refused result leaves a block's writes

`refused-after-a-block`. A model's test showed it. It is the promised behaviour, so it is no longer listed as a bug. Nothing in the runtime changed.

**How it shows.** A method takes two items from a list in a `synchronized` block, and returns them as a view. The caller gets `RefusedError`, and the items are gone.
The same code in a `synchronized` method is undone.

**Why it is right.** The block is released before the result is copied, and the method may run for any time in between. By then the next holder may have seen the writes and told a client,
so they are acknowledged, and P5 says that they stay. "A refusal changes nothing" and P5 cannot both hold, and only P5 is promised: the docs of 0.2.0 and 0.3.0 undo
only a `synchronized` method, and say that a block's writes stay. In one process, too, an error after a block leaves its writes.

**Not chosen.** Holding the monitor until the result is copied would change when a block releases, and deadlock programs that wait after it.
Another kind of error would escape the `catch` of programs that follow the released docs.

**Test.** The test that expected an undoing or another error asked for something that was never promised. `BesideAHolderTest.aRefusedResultDoesNotUndoABlockThatHasBeenReleased` replaces it,
and pins the error, the state and the save. The Javadoc of `RefusedError` now says what stays.
