# Repair ended healthy nodes

Find `stress/08`. A model's test found it.

**How it showed.** Four nodes at 86% of their memory lost one. The others were sent its copies until they ran out of memory.

**Cause.** The planner counts shards, and a follower took any copy.

**Fix.** A follower refuses a full copy past 90% of its memory outside the heap, or 70% of the heap, and tells the map. Shards go on with two copies, `status` names the nodes, and `drain` stops with an error.

**Test.** `DisksTest.nodesWithoutRoomForAThirdCopyGoOnWithTwoAndSaySo`.

The first version of the test passed nothing to refuse: a small shard is sent from the tail, record by record.

A second test found that a node whose states took 73% of its heap refused its own copies after a restart (`recheck/11`). The limits are at least what it held at its start;
`DisksTest.aNodeMayHoldWhatItHeldAtItsStart` shows it.

**Cost.** Such a node tries again every 30 s, and throws away what it has got if it still does not fit.
