# Links number bytes, not messages

## Problem

Two members need several independent streams over one connection, with nothing lost or doubled by a reset, messages of
up to 256 MB that do not delay small ones, and a cost of tens of nanoseconds a message.

## Decision

- Each lane is a byte stream with offsets. A message is written once, straight into the stream, and has no object,
  number or timer of its own. Fragmenting, resending, dropping duplicates and flow control are all arithmetic on offsets.
- A new connection resends from the last acknowledged offset without asking, so there is no resume handshake. Reading
  from any connection is safe, and dials that cross are a matter of tidiness only.
- A lane has at most 256 KB in flight, which bounds what it can put in another's way. It also caps a lane at 256 KB a
  round trip: about 160 MB/s at 1.6 ms, and 5 MB/s at 50 ms.
- Each message carries its sender's epoch. One epoch for each frame would be smaller, but a receiver could then chase a
  view that keeps changing and deliver nothing.
- One 50 ms timer serves all links that await something, and stops when none does. A tick counts for at most 100 ms of
  silence, so a thawed process accuses nobody.
- An unacknowledged message is probed after 250 ms, an unanswered call only after 750 ms. A spare connection is dialled 750 ms
  after the first unanswered probe, and a dial repeats its SYN every 250 ms at first, so TCP's back-off adds little to a
  partition.

## Among hundreds of members

There a link carries a message every few seconds, so each acknowledgement and probe was a packet of its own, and nearly every
pair has a call outstanding. `peak` on 400 nodes cost 155 to 200 packets a plan. Above 32 members:

| rule | why |
| --- | --- |
| A message whose loss someone else would notice is not watched. Its acknowledgement rides on a later frame, or a sweep asks for it every 10 s | a call's answer already shows that it arrived |
| An unanswered call is first probed after 1.5 s | at 2 s, an outage of 2.1 s could fail a thread |
| A routine probe is no sign of trouble | as one, it added a message to every call |
| A node that joins a serving cluster connects to the others, four at a time | a machine that came back among 100 spent 20 s on 1,500 handshakes while it took over shards, and 229 threads failed |

With the first three, a trial on 400 nodes cost 59 to 80 packets a plan.

## What went wrong

- A silent connection was closed and dialled again. So a round trip above 0.9 s got a healthy peer evicted: its answer never
  had time to come. The old connection now stays in use until the spare is open.
- The test for "a serving cluster" was always true, so a new cluster's first nodes all connected to each other at once. No test
  of 100 nodes noticed. The simulation of 4,000 ran out of 30 GB.
- A peer that could not hear still sent its own probes, which counted as hearing from it. So its callers never noticed a cut
  in one direction.

## Measured

A scratch benchmark: two loops in one JVM echo messages on 4 cores of a busy shared AMD EPYC guest, JDK 25.0.3, one run
each. CPU covers both ends and the kernel.

| load | rate | CPU a message |
| --- | --- | --- |
| 100 bytes, 1,000 in flight | 6,100,000/s | 157 ns |
| 100 bytes, one in flight | 17,000/s | 47 µs |
| the same, both loops on one core | 83,000/s | 12 µs |
| 1 MB, 8 in flight | 880/s | 1.3 ms |
| the same through TLS | 400/s | 3.2 ms |

The 47 µs looked like needless wake-ups. It is not: `strace` counts one `epoll_pwait2`, one `recvfrom` and one `sendto` a
message, and a profile puts about three quarters of the time inside system calls, mostly in switching threads. What a
hop costs depends on the size of the batch far more than on this code.
