# Three failures of CI

Each came once, in runs of nearly the same code.

| test | what happened | cause | fix |
| --- | --- | --- | --- |
| `PausesUnderLoadTest.pauses` | A forked child was cancelled 135 ms before its parent's deadline. The parent was an ordinary thread, whose client had just woken from a pause | **A wrong answer.** `fork` looked its parent up, then waited for the process to rejoin. The thread went on under a new ID, and the child belonged to the failed one | Each try at a start takes the starter anew, and sees under the lock that it is alive. `ForkAtAFailureTest` failed before |
| `AttachingTest` | Its probe for a call with no thread ran for four minutes | Inferred, not reproduced: one long attempt stopped a method's next 16,000, a first attempt is cold, and a probe takes 10 ms on busy cores | The price of a long attempt starts at 128 calls, and doubles. See `BriefCallTest` |
| `MemoryTest.aSmallResultDoesNotWaitForAnEndlessStreamOfLargeArguments` | A node ran out of heap in `Scratch.finish`, while 48 threads streamed large arguments | Inferred from the collector's log of a run that passed: 65 to 140 MB of 256 are live, the threads allocate 450 MB a second, and the collector falls back to pauses. A thread can then lose the freed memory to others. Half of the garbage was requests that were copied, and then dropped for want of room | Those are no longer copied. **That only makes it rarer:** the collector still falls back in this test. See [the cause](a-lost-race-for-freed-memory.md) |
