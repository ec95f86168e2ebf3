# An interning readResolve drops saved fields

Find `interned-value`. A model's test noted it, beside the finds under `field`.

**How it shows.** A pooled value whose counter had been set to 3 loads with 0.

**Cause.** The load takes the pool's instance in place of the copy, whatever each holds, as Java's serialisation does.

**Tried, and undone.** I kept the copy where the two differed in a changeable field that did not look like a cache. A value with a memo then lost its identity with no edit and no fault, and a map missed it (`recheck4/06`).
Neither the values nor the code tell data from a cache for sure. Writing the fields into the pool's instance would change it for every other object in the process.

**Tried: refusing the save.** Each save noted the fields of a value that resolves to itself, and was refused, naming the field, if they had changed since the first. On three nodes that refused the counter.
It also refused `recheck4/06` and a memo in an `int`, which both work today. And it missed a counter that was written before the first save, since no process has an unwritten instance to compare with.

**No comparison of values can do it.** A counter and a memo may both take one `int` from 0 to 3, by the same calls. The first must be refused and the second must not, and they differ only in what later code does on finding 0.
Nor can a load write the field into the pool's instance: a pool may number its values in each process, and another object may have saved its own count in that instance.

**Fix.** [The class must say which it is](../record-and-compare.md). A pooled value without `equals` is refused at its save if a field that is not transient can change. One with `equals` loads as a copy where the pool's instance differs.

**Tests.** `UnnoticedEditsTest.anInternedValueThatCanChangeIsRefusedAtItsSave`, `anInternedValueWithAMemoStaysItselfIfThatIsTransient` and `soDoesOneWithEqualsWhichIsOtherwiseItself`.
