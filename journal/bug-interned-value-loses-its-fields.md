# An interning readResolve dropped saved fields

A model's test noted it, beside the finds under `field`.

**How it showed.** A pooled value whose counter had been set to 3 loaded with 0.

**Cause.** The load took the pool's instance in place of the copy, whatever each held.

**Fix.** If they differ in a changeable field of plain values, or a collection of those, the copy stays. Identity and data cannot both be kept, short of writing into an instance that the whole process shares. So the acknowledged write comes first.
A static's one instance is still taken as it is, and so is what the hook gives for a class with transient fields.

**Test.** `FidelityTest.anInternedValueKeepsWhatWasWrittenToIt`.

**Cost.** Such a copy is not `==` to the pool's instance.
