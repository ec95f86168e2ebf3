# An inner `within` swallowed the outer deadline

A model's test found it (`reports/01`).

**How it showed.** A plan with a limit of 1 s had a step with a limit of its own, which forked a child. Both limits passed. The step threw `TimeoutException`, so the plan went on, and booked after 4.7 s.

**Cause.** The step's exception had used up the outer deadline. The inner `within` took it for its own, since its limit had cancelled a child, and then discarded its own signal. None was left.
A cancel was lost in the same way. So was a cancel or an outer deadline that ended the body after a handler had used up the inner one.

**Fix.** A cancelled child explains an exception only until the next signal is used up (`Signals.countUse`). A `within` that makes a timeout because its own signal was used brings back each cancel and deadline that was used after that (`restoreUsedAfter`).

**Cost.** A cancel that a handler swallows while it cleans up after a deadline is now seen again.

**Left.** A plain interrupt that ends such a handler still leaves as the cause of the timeout, and does not come back.

**What failed.** We first cleared the mark in `useUp` alone. The unit tests passed, but the cluster's did not: a monitor's entry uses a deadline up by another path.
We did not restore every signal that was used in the scope, since that brings back a cancel that was handled long before the limit.

**Tests.** `MixedSignalsTest.anInnerWithinThatHasCancelledAChildLeavesTheOuterDeadline`, and the two cases with a cancel in `SignalsTest`.
