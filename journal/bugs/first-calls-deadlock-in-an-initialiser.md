# A client's first calls could hang for good in a static initialiser

The test of a partition and a power cut, which a model had just added to CI, found it: one client never began its work. It had nothing to do with the faults.

- **How it showed.** 150 virtual threads made their first calls at once, and all stayed where they were. Starting clients on a crowded machine, it came once in about 350 starts.
- **Cause.** One thread ran a static initialiser, in which Weft reads the class's file, and waited for the jar's monitor. The other carriers were all pinned, waiting for that
  initialiser. From the thread dump, the monitor was to pass to a virtual thread that had left its carrier while it waited for the same jar, and that could get none.
- **Fix.** A virtual thread stays on its carrier while Weft reads a class file, as it does when the JVM loads a class.
- **Test.** `ClassFilesTest.aVirtualThreadKeepsItsCarrierWhileItWaitsForAJar`, seen failing. It checks the rule; the hang itself is too rare for a test.
- **Cost.** A carrier waits for such a read.
- **Wrong guess.** The log showed only a lost lease, so the faults were suspected first. The other client had ended its warm-up three seconds before the first of them.
