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
- One timer serves all links that await something, and stops when none does. A tick counts for at most two, so a thawed
  process accuses nobody.
- A spare connection is dialled 750 ms after the first unanswered probe, and a dial repeats its SYN every 250 ms at first,
  so TCP's back-off adds little to a partition.

## Watching costs the same at any size

Among hundreds of members a link carries a message every few seconds, and nearly every pair has a call outstanding. So each
acknowledgement and probe was a packet of its own.

| design | result |
| --- | --- |
| every link probes after 250 ms without an acknowledgement, or 750 ms without an answer | `peak` on 400 nodes cost 155 to 200 packets a plan |
| above 32 members, calls go unwatched and are probed after 1.5 s | 59 to 117 packets a plan. A node still probed about 250 peers a second, for 500 real messages, and small clusters tested other rules |
| ask TCP whether the bytes arrived, and share 16 probes a second among the rest | 8 of a plan's 53 writes were still probes and their answers, on 150 nodes at 600 plans a second |
| the same with 4 a second, once no time limit rested on a probe | kept, for every size |

The kernel has already paid for an acknowledgement, and `TCP_INFO` reads it without a packet or a wake-up at the peer. That
proves the link, and the lease proves the process. The routine probes remain for what neither covers: a proxy between the
hosts, and freeing bytes that no later frame acknowledges.

`TCP_USER_TIMEOUT` would need no polling, but it closes a slow connection, which went wrong before (below). Netty's own copy of
`tcp_info` lacks the count of unsent bytes, without which a packet that a local firewall refuses looks delivered.

A machine that came back among 100 once spent 20 s on 1,500 handshakes while it took over shards, and 229 threads failed. A new
cluster's first calls failed the same way. So every member connects ahead, starting with the node that joined just before it.
The simulation does not, since 4,000 nodes would need 8 million connections.

## Netty's sockets without its channels

With hundreds of nodes, each message wakes a process whose caches are cold, in code from the quick compiler, which inlines
little. A profile of 50 such nodes had 20% in the kernel, and as much again in Netty's allocator, pipeline, outbound buffer
and task queue. Those serve buffers that pass between handlers and threads. One thread that copies each frame at once needs
none of them, so `dev.weft.net` uses only Netty's epoll, sockets and TLS engine. The loop then needed no virtual thread of its own
either, and saves a freeze and a thaw in each batch.

`peak` at 120 plans a second on 16 nodes with the quick compiler, four clusters side by side on a shared machine, one run:

| carrier's CPU for each wake-up | channels | sockets |
| --- | --- | --- |
| plain | 101 µs | 73 µs |
| TLS | 132 µs | 92 µs |

The two changes were not measured apart. Encrypting records ourselves, with keys exported from TLS, would save a few more
native calls, and was rejected: the library should own the record layer.

## 400 nodes on one machine

`peak` at 3,000 plans a second on 32 cores, with data on tmpfs and a kill. One run of each build, which differ in much besides.

| build | plans done a second | packets a plan | compilers' cores | outcome |
| --- | --- | --- | --- | --- |
| these links and sockets, 2,000,000 objects | about 2,100 | about 250 | 1.5 | after the kill nearly every node lost its lease |
| and quieter failure handling, 400,000 objects | about 2,000 | about 210 | 1.8 | 234 late interrupts |
| and saves asked about only after a fault; code compiled at the start | 2,994 | about 62 | 0.2 | 36 late interrupts, all after the kill |

Probes were the suspect for the extra packets, and were not the cause. Counting messages by type on 80 overloaded nodes showed
that slow hops set off a timer which asked primaries about saves: 36 messages a plan instead of 9, which slowed the hops further.
The last run still filled the machine, at 10 ms a plan, so a kill leaves it no slack.

## Handshakes that fed a collapse

After 960 nodes had lost their leases together, each rejoin dialled every earlier node, and most evictions for a minute were for "broken" links between nodes on full machines.

| what the code did | now |
| --- | --- |
| closed a connection with either incarnation, and closed one that named the wrong incarnation, to be dialled again within 250 ms | a link is a channel on a connection that stays. In a unit test, twenty members that all join again dial nothing |
| dialled a spare to any peer that had not answered a probe in 750 ms, so a busy node was dialled by all who waited for it | no spare for 6 s while its host takes bytes |
| asked TCP whether *all* bytes were acknowledged, which on a busy link some never are | it also asks whether more have been since the last tick |
| made keys and signatures on the loop, and only checked certificates beside it | the whole handshake runs beside it |

1,000 handshakes at once between two loops in one JVM, with the quick compiler on 2 cores of a loaded guest, took 1.1 to 2.0 ms of CPU a pair either way. The loops' part fell from 670 to 800 µs to 230 to 350.
We had meant to remember checked certificates, and did not: a handshake is not dear, and the harm was in their number.

One limit on handshakes under way, held until each ended, failed a scenario: an interrupt's broadcast to 100 frozen nodes kept the copy for the one live node waiting.
So first tries are only spread out, and only retries wait for others to end.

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
