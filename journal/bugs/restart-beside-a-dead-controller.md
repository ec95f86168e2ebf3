# While one controller was down, the restart of another stopped the cluster

A model's test found it (`leases/05`). 0.5.0 has it too.

**How it showed.** One of three controllers was killed, and later another restarted. Nothing was served until all three ran.

**Cause.** A restarted controller never resumes its vote, since its disk may be old. It needs a leader to seat it, and the leader has just lost its majority. A new era needed all three.

**Fix.** The leader takes a controller out of the voters once nothing listens at its address. That costs nothing, since a process that has ended never votes again. Each commit then needs both others.
If one of those restarts, the other has kept running and has every committed entry. It begins an era from its own log, and nothing on the restarted one's disk is used.

**What failed on paper.** I first dropped a controller that had only been silent for 10 s too, and let the survivor go on with any other. But both needed voters can vouch. One could then begin an era without the other,
which later begins a second from its stale log. So every needed voter must take part. A silent controller that has been dropped could then no longer stand in for one that dies, so it keeps its vote.

**Why the rest cannot be had.** Let C be silent, and let A see B restart. If B and C may commit without A, B's disk may have lost such an entry, and A sees the same as if nothing had happened.
So either B and C, or A and the restarted B, must not count as a majority. That is now [a limit](../../docs/limits.md#a-controller-restarts-beside-a-silent-one). It includes a machine that is off.

**Tests.** `TwoFaultsApartTest.aControllerRestartsWhileAnotherIsDown`, and `RestartTest.besideADeadControllerAnotherCanRestartOnAnyDisk`.
`aMajorityGoesOnOnlyAtAnOperatorsWordAndTheOthersJoinLater` expected a halt after one more restart. It now restarts the whole majority, so that nobody can vouch.

**Cost.** A controller's restart takes two changes of the voters, not one. Going on takes a new era, which evicts every member. It needs level 2.
