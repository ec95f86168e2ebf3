# Two failures of CI that are not explained

0854ef54 passed CI. 76f13472 added the fixes of five reviews, and failed two tests. There was no time for another run, so those fixes are in `attempts/unfinished-d965471b.patch`.
Neither failure has been traced to them, so both may happen without them.

| test | what happened | what is known |
| --- | --- | --- |
| `PausesUnderLoadTest.pauses` | A forked child was cancelled 135 ms before its parent's deadline | The parent was an ordinary thread in `Limits.forkWithin`. It began in the very millisecond in which its client woke from a pause, and the client learned of its eviction 8 ms later. The child's signal was there when it arrived. So a fork across a rejoin may be taken for an orphan. That would be a wrong answer, and no fault of the judge |
| `MemoryTest.aSmallResultDoesNotWaitForAnEndlessStreamOfLargeArguments` | A node ran out of heap in `Scratch.finish`, while 48 threads streamed large arguments | The class alone passed five runs of five on each commit. Suspects are the lobby, which holds calls, and `KeptArguments`, which the patch applies to more calls |
