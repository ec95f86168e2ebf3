# A member that was leaving could end a healthy one

**How it showed.** In seed 3047 of the simulation's `transfers`, a node was stopped just after a split had healed. Another node's loop then threw "the peer acknowledged 157 bytes of 0".

**Cause.** A member's incarnation is 0 from the moment it leaves, but its links are dropped only when they are next used from above. One of them dialled again, and greeted as incarnation 0.
The peer's view was one epoch older, so it took the stranger for a member that had just joined, and gave it a fresh link. The old link's acknowledgements did not fit that. Its messages could also be delivered, as from member 0. 0.6.0 has the same code.

**Fix.** A greeting from incarnation 0 is refused.

**Test.** `ReliableLinksTest.aMemberThatHasLeftDoesNotPassForOneThatHasJustJoined`, which failed before.
