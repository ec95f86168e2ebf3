# Writes after a method had deleted its own object were dropped

Find `threads/06`, by a model's test.

**How it showed.** `Weft.delete(...); Weft.get(...).open("bob")` returned normally, and the object did not exist afterwards.

**Cause.** `Dispatch.ownFrame` ran a call on a handle in the innermost frame if the names were equal, also when that frame's body was deleted.

**Fix.** Such a call goes to the owner, which makes the object anew. `this` is still the deleted instance, so that the method can read its fields. A change to
it would be lost in the same way, so the body is compared with what it was at the delete, and the call is refused if it differs.

Sending calls on `this` to the new object was considered. `delete(); return describe();` would then make the object again.

**Test.** `MakingTest.aMethodThatHasDeletedItsObjectReachesTheNewOne`.

**Cost.** A method that deletes its own object encodes it once more. One that tidied up afterwards, as with `items.clear()`, is refused.
A task's change to the deleted instance is not checked.
