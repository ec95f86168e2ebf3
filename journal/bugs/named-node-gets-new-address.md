# A node at a new address got a healthy client evicted

**How it showed.** A node came back at another address under its DNS name. A client could not reach it, and was shut out for 25 s.

**Cause.** The JVM remembers an address for 30 s, and the lack of one for 10 s.

**Fix.** `HostNames` makes both one second, also under the agent. A resolver of Weft's own would have left the application's lookups alone, but also those of Ratis. The first fix set `sun.net.inetaddr.negative.ttl`, which does nothing: the JDK's `java.security` has a value that overrides it.

**Test.** `LaunchTest`.
