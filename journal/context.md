# Traces and the MDC across hops

A trial of a route planner with OpenTelemetry found that the current span and the MDC vanished at the first hop: both are thread-locals,
and each node runs a logical thread on a Java thread of its own.

## Where the context travels

- **In the request's bytes**, beside the arguments, was the first idea, and would have needed no change to the thread runtime. It was
  dropped unbuilt. A constructor runs before the request is read, or for a `synchronized` block with no request at all, so it would have had
  no context; and a call within one node would have copied what its Java thread already has.
- **With the head**, like the interrupt status, is what was built. One flag bit says whether there is any, so a message without context has
  not grown.

A return brings back the MDC's changes, because in one process a callee's `MDC.put` stays. It carries the difference and not the whole:
an entry that was too large to go would otherwise be erased in the caller. The span and the baggage do not come back, as their scopes end with the call.

Context over 8 KiB loses its largest entries, with a warning. Refusing the call was rejected: the same call would succeed or fail by where its
object lives, and the message that leaves a monitor must never be refused.

## The module is application code

The runtime's libraries are hidden from applications, and the agent renames its SLF4J, so only code among the application's jars can reach the
application's thread-locals. That code is woven. Run inside a frame, its statics would mark the object as exposed, after which
the object's callers wait for saves; a poll in it could stop a dead thread between attaching a context and restoring the old one. Leaving
OpenTelemetry unwoven would not have covered the logger. So the carrier runs with the Java thread's logical identity hidden (`Threads.aside`).

Spans are made on the owner, for local calls too, so a trace does not depend on placement. A span for each side of a call would double
their number to show only the network's share.

`GlobalOpenTelemetry.get()` fixes the global SDK as none if there is none yet, and a `main` that then registers its own gets an exception. The
module therefore asks with `getOrNoop()`, which needs version 1.57, and calls `get()` only when OpenTelemetry's own switch for autoconfiguration is on.

## What went wrong

- The first test used `slf4j-simple`, and every MDC came back empty. That provider has no MDC. The test uses Logback, and the manual says so.
- A client without the module skips capturing, so it kept the changes that a return had brought, and sent them as its next call's context. On a
  pooled thread that would have passed one request's entries to the next. It was found by reading the shortened call path, and has a test.
- Attempts of a retried task start by another method than `Weft.start`'s, and at first inherited nothing.
