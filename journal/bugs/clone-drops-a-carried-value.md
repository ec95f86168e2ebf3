# A clone does not get its original's carried values

A lead from a model's test of upgrades. It is open, and no fix has been tried.

- **How it shows.** A version that lacks a field replaces a part by its `clone()`, and saves. A version that has the field then finds it empty.
- **Cause.** `CarriedFields` keeps the values beside their object, by identity, and `Object.clone` copies only fields.
- **Test.** `MisreadingTest.aCloneHasItsOriginalsCarriedValues`.
- **To try.** The weaver could follow each `super.clone()` with `CarriedFields.copy`. The two objects would then share any mutable value, which the version that has the field may have copied deeply.
