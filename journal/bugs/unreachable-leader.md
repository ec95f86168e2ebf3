# A leader that nobody could dial stayed leader

Find `leases/04`, by a model's test.

**How it showed.** The leader's firewall dropped what came to its ports. No client joined, and no node failed over.

**Cause.** Ratis's leader needs only its outgoing connections. Beats and requests come on the senders' connections, so it heard nothing, and had nothing to propose that could have stalled.

**Fix.** A leader that has heard no majority for a second has a follower stand for election, as one with a stalled disk does.

**Test.** `RestartTest.aLeaderThatNobodyCanDialGivesWay`.
