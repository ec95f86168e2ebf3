# A drain put all three copies on one machine

Find `tools/08`. A model's test found it.

**How it showed.** One machine of three never came back from its upgrade. The documented steps went on, drained the second, and the loss of the third took everything.

**Cause.** `drain` asked only for two other nodes, and the planner moved a draining node's copy anywhere.

**Fix.** `DrainRules` refuses such a drain and names the absent nodes. The planner keeps a second machine while any node that is not drained is on one, and such a cluster is otherwise not ready.

**Test.** `PlacerTest.aDrainKeepsASecondMachineWhileAnAbsentOneIsExpectedBack`, `aDrainOfTwoMachinesOfThreeIsRefused`.

**A trap.** The controllers' log holds events, and the map comes from replaying them through the planner. Changed rules would make another map of a log of 0.2.0, with the same
numbers, so the nodes' reminders would not correct it. Entries of the old formats are therefore replayed by the old rules.

**Cost.** Such a drain is refused, and the cluster is not ready until its copies are spread. No speed was measured.
