# While one controller was down, the restart of another stopped the cluster

A model's test found it (`leases/05`). 0.5.0 has it too. It is open, as `restart-beside-a-dead-controller`.

**How it showed.** One of three controllers was killed, and later another restarted. Nothing was served until all three ran.

**Cause.** A restarted controller never resumes its vote, since its disk may be old. It needs a leader to seat it, and the leader has just lost its majority. A new era needed all three.

**[The attempt](../attempts/restart-beside-a-dead-controller.patch).** The leader takes a controller out of the voters once nothing listens at its address. That costs nothing, since a process that has ended never votes again. Each commit then needs both others.
If one of those restarts, the other has kept running and has every committed entry. It begins an era from its own log, and nothing on the restarted one's disk is used.

**What failed on paper.** I first dropped a controller that had only been silent for 10 s too, and let the survivor go on with any other. But both needed voters can vouch. One could then begin an era without the other,
which later begins a second from its stale log. So every needed voter must take part. A silent controller that has been dropped could then no longer stand in for one that dies, so it keeps its vote.

**Why the rest cannot be had.** Let C be silent, and let A see B restart. If B and C may commit without A, B's disk may have lost such an entry, and A sees the same as if nothing had happened.
So either B and C, or A and the restarted B, must not count as a majority. That includes a machine that is off.

**Why it was taken back.** It passed its own tests and 1,500 seeds, and another model then broke it in two ways on real processes.

- `eras5/01`: a firewall that rejects looks like an ended process. A running follower lost its vote that way, and could not stand in when the leader died. 0.5.0 went on.
- `eras5/02`: a controller that `accept-data-loss` had gone on without woke up, and vouched from its stale log beside one with an empty disk. It founded the same era again, and an acknowledged drain was forgotten.

A wrong answer is worse than the halt that it was to end.

**Test.** `TwoFaultsApartTest.aControllerRestartsWhileAnotherIsDown` is expected to fail.
