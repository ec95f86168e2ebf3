# An interning readResolve drops saved fields

Open, as `interned-value`. A model's test noted it, beside the finds under `field`.

**How it shows.** A pooled value whose counter had been set to 3 loads with 0.

**Cause.** The load takes the pool's instance in place of the copy, whatever each holds, as Java's serialisation does.

**Tried, and undone.** I kept the copy where the two differed in a changeable field that did not look like a cache. A value with a memo then lost its identity with no edit and no fault, and a map missed it (`recheck4/06`).
Neither the values nor the code tell data from a cache for sure. Writing the fields into the pool's instance would change it for every other object in the process.

**Test.** `UnnoticedEditsTest.anInternedValueKeepsWhatWasWrittenToIt`, which is expected to fail.
