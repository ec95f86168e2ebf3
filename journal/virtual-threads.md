# Where a virtual thread showed through

Shared methods run on virtual threads, and park in the runtime. Programs written for platform threads noticed in three ways.

## An interrupt closed the socket

The JDK closes a `Socket`, `ServerSocket` or `DatagramSocket` when a virtual thread that waits on it is interrupted. One cancel of a
plan that was in a JDBC call gave 1,651 errors from its connection pool.

| option | verdict |
| --- | --- |
| Weave the calls | most come from inside the JDK: buffered streams, TLS, `HttpURLConnection` |
| Hold the interrupt back during the wait | the status may be set before the call begins, and nothing tells us when it ends |
| A `SocketImplFactory` | there is one for the process, it turns off SOCKS, and it misses older sockets and datagrams |
| `--patch-module` | it turns off the class cache, which start-up rests on |
| A Java agent in every process | with one loaded, the JVM is told of each switch of a virtual thread; we did not measure that cost |
| Define the two JDK classes in patched form before they load | **chosen**. The cache still works, since a class defined that way is left out of it |

Remote JMX opens a socket before `main`, so there the agent is the only way, and the runtime's jar loads itself as one.

Setting the status again after each wait also gives the thread a permit, which would end the next wait at once, and so spin.
The wait therefore takes the permit first.

## The runtime's parks took the permit

`unpark(self)`, a shared call and `park()` hung.

| option | verdict |
| --- | --- |
| Give a permit after every wait of the runtime's | legal, but `parkNanos` after any call would return at once |
| Restore it if a park ended without the runtime's own wake-up | two unparks that meet become one, so a wake-up is still lost in a race |
| Wait on a monitor instead | a virtual thread's `notify` goes through another platform thread, and the loop lock parks too |
| Note the application's permits apart, in woven `unpark` and `park` | **chosen**. No wait of the runtime's has to know |

The notes were first kept in a synchronized `WeakHashMap`. The simulation runs many seeds in one JVM, their threads blocked on
that monitor and were woken from outside, and 2% of seeds failed. `ThreadMap` takes no lock.

## State and status stayed at home

`getState()` was always `WAITING` during a call, so code that polls for `BLOCKED` hung. Sending each change of state to the first
member would cost every call a message. Asking the head costs only the rare program that polls.

## What a parked frame costs

On 8 nodes in `peak` at 4,000 plans a second, a node had 12,753 parked frames on 8,760 threads. They took about 2.3 KB a frame, of which
1.4 KB was stack. Freezing, thawing and tracing stacks took about 7% of the node's CPU, most of it on the JVM's slow path for a stack
that the collector has seen. A parked call is 10 compiled frames, and 4 of those are the JDK's or the application's. The largest single cut
in sight, the thread-local that finds a thread's segment, is 136 bytes a thread. It has since gone; see [the path of a call](call-path.md).
