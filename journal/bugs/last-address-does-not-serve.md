# A name's last address did not serve while lookups failed

A model's test found it (`leases/07`).

**How it showed.** The name server began to fail, and a client's connections were reset. The client lost its lease, though no address had changed.

**Cause.** The manual's 30 s came from the JDK's `stale.ttl`, which counts from the last good lookup. A member with lasting connections had made that long ago. A silent name server also held every dial up.

**Fix.** `Resolver` keeps each name's last address. It serves for 30 s from the first lookup that fails, or that takes over 250 ms.

**A gap.** Another model's test (`brim/01`) then showed a second outage that got no 30 s, since no good lookup had come between the two. The count now starts again after 10 s with no dial.

**Test.** `ResolverTest`.
