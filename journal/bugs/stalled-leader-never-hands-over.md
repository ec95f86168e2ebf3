# A stalled leader never handed over while one follower was down

Find `storage/08`. A model's test found it.

**How it showed.** With one of five controllers down, a leader whose disk hung kept the lead, and no node could be evicted.

**Cause.** The request to a peer that is down throws an unchecked exception, which ended the attempt, and the peers were always tried in one order.

**Fix.** `Successors` passes over such a peer, and begins each attempt with another.

**Test.** `SuccessorsTest`.

**Cost.** None is known. No speed was measured.
