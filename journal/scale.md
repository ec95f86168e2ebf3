# The first runs on real machines

**Problem.** Everything had run on one large machine, over loopback and so without TLS. The real ones had two cores for
four nodes, and a network on which each packet costs about 0.1 ms of CPU. The figures are in `docs/scale.md`.

## Cold nodes evicted each other

The same `weft check` on 36 nodes, after each change. 12 evictions were due to the faults, and 36 more to the cut of all power.

| build | start | evictions | plans that returned |
| --- | --- | --- | --- |
| the JDK's TLS | 26 s | 104 | 297 |
| BoringSSL | 13 s | 97 | 19,275 |
| and 3 s more for a first contact | 16 s | 70 | 27,196 |
| instead 6 s more once the host accepts; the fence below; no optimising compiler | 14 s | 49 | 40,954 |

A handshake takes five round trips through a loop that is still interpreted. After 1.5 s it was begun again, and after
2 s the link counted as broken. The first guess, that only public-key code was slow, was half right. The second, that only
first contacts suffer, was wrong too: a slow peer's working connection is replaced as well. What holds is that a host which
accepts a connection has a working link.

Still open: one node was silent for a whole lease as the load began, for a reason that we did not find. A listener logs a
handshake that its dialler gave up as a wrong certificate.

## The optimising compiler

Two minutes after their start, four nodes' compilers still took half a core. On two sets of 25 machines at 500 plans a
second, p50 was 1,059 ms with it and 279 ms without, and 420,000 objects took 41 s and 25 s to make. So `weft machine`
turns it off when nodes outnumber cores. What that costs a node that has run for hours was not measured.

## One kill brought down nine nodes

At 2,000 plans a second, a kill failed thousands of threads at once. The fence looked at all of them every 2 ms, which left
them no time to unwind. So they were reported stuck, in lists that were compared pair by pair and logged whole, and
healthy nodes lost their leases: 82,195 plans failed, and there were 10 more evictions. Now the pause between checks, and the time before a
thread counts as stuck, grow with the number of dead. The kill was repeated only at 1,000 a second, and evicted no other node.

## Dependencies that travel

Whoever holds an unsaved dependency asks its primary, and a hot object hands all of its own to every visitor. With 8 nodes the
questions share a few messages. With 100, each is a packet. `peak` at 500 plans a second on 25 machines:

| | packets a plan | p50, p99 ms | at 1,000 a second |
| --- | --- | --- | --- |
| dependencies travel | 387 | 279, 1,008 | 893 done; p99 11 s |
| a head settles before it leaves its node | 143 | 68, 146 | 997 done; p99 410 ms |

The second is used above 32 nodes. That number is a guess between 9 and 100, and `hot` was not run above it. With the limit
at 0, 3,000 simulation seeds passed; the committed simulation's usual clusters are too small to reach the rule.

## Not tried

Probing waiting calls less often; sending a link's acknowledgement before TCP sends its own; closing idle connections.
