# An initialiser's background call failed scans at random

Find `stops/06`, by a model's test.

**How it showed.** 114 of 300 equal scans were refused, though no view used the call's result.

**Cause.** The task's refusal was noted on the copy, in a race with the load's look at that note.

**Fix.** A scan and a look note only the refusals of the loading thread. The task itself is still refused.

**Test.** `ScanTest.theRefusalOfAnInitialisersTaskGoesOnlyToThatTask`.

**Cost.** A view sees whatever fallback an initialiser takes for its failed task. The check and the migration keep the strict rule, and so the race.
