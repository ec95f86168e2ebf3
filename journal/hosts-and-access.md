# What Weft assumed of its host, and who may do what

These faults were found by reading Weft against the kernel, systemd, Ratis and Jackson, and by using it as an operator would.

## Private data

Keys were private, but data and log folders followed the umask. A umask in `bin/launch` was rejected: it would also hide the
class cache that root prepares for others, and change the files that an application writes. Each folder that only Weft uses is
closed instead, at every start, which also covers old data and the files that Ratis makes. The cluster's own folder is closed only
if Weft makes it, since a user may name one that holds other things.

## Proof of a crash

A missing `/proc/PID` counted as proof, because `hidepid` was thought to hide only other users. It also hides a process of the same
user in another group. Now `kill(pid, 0)` must give `ESRCH` too. Reading the mount's options was rejected, since it covers one way of
hiding and the signal covers all. The call is linked at start, so that the first crash does not pay for it.

Called with `invokeExact`, it stopped 3 of 84 starts of a node: `WrongMethodTypeException`, between two equal method types.
The cause was [in the collector](heap.md#finalizers-and-two-equal-method-types).

## The handshake on loopback

Its proofs named no address, so whoever held a dead member's port could pass them on and keep the connection. They now cover both
sockets. TLS on loopback would also do, but would charge every frame. Inside TLS the sockets stay out, for networks that translate them.

## The class cache and the CPU

The JVM put its call adapters in the cache as machine code for the CPU at hand. Adding the CPU to the cache's name would have left an
image that is built on one machine without a cache on all others. The code is left out instead.

## Names

`weft machine` skips a controller's name that does not resolve, but keeps looking: the name may be its own, and come late. Skipping it
for good would have left a cluster with two controllers and no error. Hosts that Ratis's URIs or a certificate cannot hold are refused by
`init`, because they can never be changed.

## Shutdown hooks

`weft run` left the cluster in a public hook, and those all run at once. It now uses the last of the JDK's own shutdown slots, which run in
order. It also leaves the loop running, since the thread that called `System.exit` may be one of the loop's.

## JSON

Turning off Jackson's coercions was not enough. It still read 200 as a byte, 1e60 as a float, 5 as a string or a date, and moved offsets
to UTC; its strict mode for times still took a string of digits as an instant. So numbers pass through a checking parser, and times
through the JDK's own `parse`.

## An object that must exist

The console asks `Weft.exists` before it claims the call's key. A check inside the call would close the gap in which the object may be
deleted, but would put a flag on every call's path for the sake of mistyped keys, which this catches. Making objects stays the default,
because existing callers rely on it.
