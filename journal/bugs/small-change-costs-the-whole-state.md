# A small change to a large state costs a pass over all of it (fixed for plain classes)

[Patches](../patches.md) have ended this for plain classes. What follows still holds for the others.

It was named `large-change`. Release 0.2.0 promised that it costs about what it does in a small state. A model's test found that this lost writes, and 0.3.0 took it
back; see `large-state-misses-a-write.md`.

**How it shows.** A `put` into a map of 10 MB took 215 ms, against 1.7 ms before. In the test, the quickest of ten into 200,000 entries took 19 ms, against 3.5 ms into ten.

**Why the write is kept and the speed is not.** A save that reads less than the whole state must be told of each change. Only woven code tells, and the JDK,
method handles and native code change parts without it. Two states that differ in one such part look alike until that part is read, so a save must read
them all or may lose an acknowledged write. Only the JVM or the kernel sees every store, by card marks or page protection. Neither is open to
Java code, and the collector moves objects between pages.

**What has been gained.** A revision now compares an object that has no parts to look into with its saved bytes, in place. In `bin/bench-operations changes`, that took the median change to a map of 10 MB from 55 and 61 ms to 45, in one run.
The goal is 15 ms. An array of that size takes 8 to 12 ms in good runs and up to 250 in others, perhaps because each save makes a new array. So the goal also needs patches in place of whole states. A body whose parts are claimed was not timed, and still pays for a walk of them all.

**Test.** `LargeObjectsTest` and `PatchesTest`, which count work and not time.
