# An assignment after deleting one's own object was lost if it gave the old value (core3/06)

A model's test found it.

- **How it showed.** `Weft.delete(…); user = name;` was refused for a new name. For the old one it returned, and the new object had no user.
- **Cause.** The refusal went by comparing the old body with its state at the deletion.
- **Fix.** The deletion moves the frame's assignment marks aside, so any later assignment shows.
- **Test.** `Lifecycle.anAssignmentAfterDeletingIsRefusedEvenIfItGivesTheOldValue`, seen failing.
- **The rest of it.** A part could still be given its old value, as by emptying a list and filling it again, and a release of the new object cleared the old frame's marks. Now the deletion claims the
  body's parts, and the write barrier notes each later change by that method. Giving back a borrowed permit is none. A release leaves the marks of a frame in a deleted body alone.
- **Its test.** `UnseenChangesTest.aChangeAfterItsOwnDeleteIsRefusedEvenIfItLeavesTheOldValue`: six ways that are refused and four that are not, with and without the monitor. Eleven of the twelve refusals were missing without the fix.
- **Cost.** A method that deletes its own object pays one more pass over it, and switches the write barrier on in its process. A mutator that happens to change nothing, such as `clear` of an empty list, is refused after the deletion.
- **Left.** By reading: nothing is checked if the state could not be saved at the deletion, and a task's change is found only if it alters the state.
