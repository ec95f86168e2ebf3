# A controller that died while it caught up never got its vote back

Find `tools4/01`. A model's test found it.

**How it showed.** A one-node cluster was written to all the time. A controller was restarted, killed as it caught up, and started again. It gave up its seat every 16 s for as long as the load lasted.

**Cause.** Ratis takes one change of voters at a time, and should drop one whose new voter is silent for 3 s. But it looks only when that voter answers, or when its queue of events has been empty for 500 ms.
Each save of a lone node is a commit, so the queue was never empty.

**Fix.** While a change is open, `Staging` queues Ratis's own check every 50 ms.

**Dropped.** Holding proposals back for 600 ms, or handing the lead over, would delay saves and evictions, and each needs a guess at when the change is stuck.

**Test.** `RealControllersTest.aControllerThatDiesWhileItCatchesUpGetsItsVoteBackThoughTheLogNeverRests`.

**Cost.** It reaches four private fields and a method of Ratis 3.3.0 by reflection. That test fails if a later version changes them.
