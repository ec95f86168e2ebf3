# One caller that did not read hung the console

Find `network/02`. A model's test found it.

**How it showed.** At the time limit of a connection that read nothing, the console stopped answering everybody.

**Cause.** The JDK's HTTP server closes such a connection by flushing its stream, behind the blocked writer, while it holds the lock of all requests.

**Fix.** The console serves with Netty. One thread reads and writes without blocking, and each connection has its own deadline.

**Test.** `HttpListenerTest.aCallerThatDoesNotReadIsClosedAndDelaysNobody`. It tests the new listener, so only the find's script ran on the old server.

A deadline of our own on the JDK's server would have mended this find, but not `network/01`: that server gives no hold on a request until its head is complete.

**Cost.** One more jar, `netty-codec-http`. The `sun.net.httpserver` options have no effect.
