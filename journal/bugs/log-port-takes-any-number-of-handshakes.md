# The controllers' log port took any number of handshakes

A lead of the `network` finds, by a model's test.

**How it showed.** Connections that never finished their TLS handshake took a controller from 170 MB to 640 MB resident, and to 5,000 descriptors.

**Cause.** The port is gRPC's, which only gives each handshake 10 s. Weft's own ports have a bound.

**Fix.** `BoundedHandshakes` wraps gRPC's TLS, and closes the oldest unproven connection when there are 256. Refusing the newest would let idle
connections keep a controller out. gRPC's transport filters see a connection only after its handshake, and a server channel of our own needs event loops of our own.

**Test.** `LogPortTest`. It also shows that a caller with no certificate is still refused.

**Cost.** A controller's handshake is broken off, and tried again, if 256 other connections arrive during it. The wrapper uses gRPC's `Internal…` classes, as shaded by Ratis.
