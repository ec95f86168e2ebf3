# A call that a failed disk held up was given more time

A model found it, when another fix changed the simulation's timing and seed 309 failed.

**How it showed.** A probe met a drain, lost packets and a disk with errors. It had neither ended nor failed after 5 s.

**Cause.** Its wait at the drain's gate counted as a slow pace. That spares a call unless the origin has seen a sign of a fault, and only fences and the controllers' troubles counted. A failed disk evicts nobody.

**Fix.** A disk that the map has newly marked as failed is such a sign too (`Deadlines.tick`).

**Left.** Lost packets alone still leave no sign, and pass for a slow link. The known issues have that.

**Test.** `HeldUpTest.aDiskThatHasJustFailedIsSuchAFault`.
