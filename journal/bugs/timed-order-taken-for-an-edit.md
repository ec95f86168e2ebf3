# An order that changes by itself was taken for an edit

A model's test found it (`keeper/01`), in the fix of [`unchecked-edit-of-keys`](unchecked-edit-of-keys.md). No release has it.

**How it showed.** After any edit of the jar, an object was refused if its list's `compareTo` read the clock or a static table. Going back locked out other objects.

**Cause.** A save summed the order of any list that looked sorted, and a load took each difference for an edit.

**Fix.** A save sums no keys whose code reads the clock, a random number or a static that can change (`QuietAnswers`). It sums an order only for fields whose objects the class compares (`KeyFields`).

**Tests.** `MisreadingTest.anOrderThatChangesByItselfIsNotTakenForAnEdit`, `anEnumInAListThatIsNeverComparedMayBeReordered`.

**Cost.** A real edit of such an order is noticed only by `check-app --beside`.
