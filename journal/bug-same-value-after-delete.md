# An assignment after deleting one's own object was lost if it gave the old value (core3/06)

A model's test found it.

- **How it showed.** `Weft.delete(…); user = name;` was refused for a new name. For the old one it returned, and the new object had no user.
- **Cause.** The refusal went by comparing the old body with its state at the deletion.
- **Fix.** The deletion moves the frame's assignment marks aside, so any later assignment shows.
- **Test.** `Lifecycle.anAssignmentAfterDeletingIsRefusedEvenIfItGivesTheOldValue`, seen failing.
- **Cost.** None.
- **Left.** By reading, a collection that is emptied and filled again with the same elements still shows no change, and a call to another object clears the marks.
