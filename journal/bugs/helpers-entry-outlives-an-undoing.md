# An entry that a helper had given out outlived an undoing

A lead among the `chain` finds, which a model gave from reading the code. A test then showed it.

**How it showed.** A call got a map's entry from its helper's `first()`, and called out. A transaction removed that key, put it back, and was undone. The call's `setValue` returned, and the write was nowhere.

**Cause.** The weaver takes a field on which only `get`, `first` or the like is called for one that gives out no iterator or entry. It went by the method's name, whatever the class.

**Fix.** The name counts only for a field of one of the JDK's container types. For any other, the result must also be immutable (`FieldSites.givesNoPlace`).

**Test.** `UnseenPartsTest.anEntryThatAHelperHasGivenOutLosesNoWrite`, which got "raised" with the old value before.

**Cost.** A call that keeps its stack and has had a mutable result from such a helper fails if a collection below that field is undone.
