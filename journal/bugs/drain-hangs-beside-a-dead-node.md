# A drain beside a dead node never ended

Find `operator/11`. A model's test found it.

**How it showed.** With three running nodes and one that had died, `drain` waited for ten minutes on an idle cluster.

**Cause.** The planner expects an absent node back and wants three copies; the command counted only members.

**Fix.** `DrainRules` uses the planner's own counts, so `drain` and `roll` refuse at once and name the node.

**Test.** `PlacerTest.aDrainThatWouldWaitForADeadNodeNamesIt`.

**Cost.** Such a drain or roll is refused. No speed was measured.
