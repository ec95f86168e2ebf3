# Repeated short pauses of one node made errors late

Find `history/11`, by a model's test.

**How it showed.** With a node paused for 0.7 s at a time, errors were held back for about 2 s and came together, up to 8.1 s after their calls began.

**Cause.** A thread that was ready when a pause began seemed to have queued throughout it. So the node reported load, which excused all of the origin's calls.

**Fix.** A tick that follows a pause shows no load. Also, load no longer excuses the silence of a member in a thread's chain, unless that one has been evicted.

**Tests.** `PauseDetectorTest.threadsThatQueueThroughPausesShowNoLoad`, `HeldUpTest.oneMembersLoadDoesNotExcuseAnothersSilence`.

**Cost.** A process so starved that most of its ticks are over 200 ms late counts as paused, and excuses no call.
