# A small change to a large state costs a pass over all of it (open)

Named `large-change`. Release 0.2.0 promised that it costs about what it does in a small state. A model's test found that this lost writes, and 0.3.0 took it
back; see `large-state-misses-a-write.md`.

**How it shows.** A `put` into a map of 10 MB took 215 ms, against 1.7 ms before. In the test, the quickest of ten into 200,000 entries took 19 ms, against 3.5 ms into ten.

**Why the write is kept and the speed is not.** A save that reads less than the whole state must be told of each change. Only woven code tells, and the JDK,
method handles and native code change parts without it. Two states that differ in one such part look alike until that part is read, so a save must read
them all or may lose an acknowledged write. Only the JVM or the kernel sees every store, by card marks or page protection. Neither is open to
Java code, and the collector moves objects between pages. Nothing new was tried.

**Test.** `LatenessTest.aSmallChangeToALargeStateCostsAboutWhatItDoesInASmallOne`, expected to fail.
