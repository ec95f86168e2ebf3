# Repeated short pauses of one node made errors late

Find `history/11`, by a model's test.

**How it showed.** With a node paused for 0.7 s at a time, errors were held back for about 2 s and came together, up to 8.1 s after their calls began.

**Cause.** A thread that was ready when a pause began seemed to have queued throughout it. So the node reported load, which excused all of the origin's calls.

**Fix.** A tick that follows a pause shows no load. Also, load no longer excuses the silence of a member in a thread's chain, unless that one has been evicted.

**Tests.** `PauseDetectorTest.threadsThatQueueThroughPausesShowNoLoad`, `HeldUpTest.oneMembersLoadDoesNotExcuseAnothersSilence`.

**Cost.** A process so starved that most of its ticks are over 200 ms late counts as paused, and excuses no call.

## It came back before 0.4.0

The find's script showed errors after 7 to 8 s again. I first blamed busy cores, and was wrong: on idle ones it showed in two runs of two.

**Cause.** The fix in `slow-loop-fails-with-no-fault.md` took three slow calls in a row for a slow link, and gave the call 4 s anew. Calls to a node that keeps freezing are slow too.
The two tests above cover only the first cause, so CI did not notice.

**Fix.** A returning head says whether its sender, or a member that it called, was paused within the last 0.5 s. Such a call is no step. It is one bit of wire version 6.

My first version said so for 1.5 s, and cleared the count each time. A model's test (`recheck9/01`) showed that one pause of 0.4 s then failed a loop over a slow link.
`SlowLoopTest.onePauseOfItsCalleeFailsNoLoopOfSlowCalls` holds that side.

**Test.** `SimulationTest.aLoopOfCallsToANodeThatKeepsFreezingFailsInTime`. Its scenario failed in 12 of 12 seeds without the fix, and fails in none with it.
