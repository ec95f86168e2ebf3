# The cost of a hop

Unless said otherwise, figures are single runs on a 32-vCPU AMD EPYC guest. Those marked *shared* come from a machine
with a load average of 50 to 200, and only show direction.

## The loop lock was a monitor

The first cluster evicted six healthy nodes in 10 s, with no fault. Since JDK 24 a virtual thread that waits for a monitor
leaves its carrier, and the monitor wakes one waiter at a time, each after a trip through the ready queue. Once a second
carrier had caused contention, the loop's own thread queued behind thousands. With a lock whose holder and waiters stay
pinned, the same run evicted none.

## Old garbage from the tables

A bucket took a new array whenever it grew or split. With 375,000 entries a node's heap held 927 MB after young
collections; with fixed pages that are reused, 474 MB (*shared*).

## A backlog fed itself

At `peak`, a cluster that fell behind dropped to 20 plans/s. Each save walked all of the object's frames to find running
threads, and a hot facility has thousands parked. Objects now list their running threads. Also, a contended lock changed
hands once for each trip through the ready queue; its holder now runs first, on every node that it visits.

## `peak` does not fit in 4 cores

The budget is 520 µs of CPU a plan, and it takes about twice that. A node's profile (*shared*) is flat: 15% in collections and 10% in card
refinement, mostly for parked threads, then system calls and cache misses of a few percent each. Before that, each of
the ten JVMs needs 10 to 20 core-seconds of compiling.

Four clusters side by side, 400,000 to 500,000 objects, 50 to 60 s of warm-up, best rate of any 5 s while warming up:

| cores | settings | plans/s |
| --- | --- | --- |
| 4 | default | 560 |
| 4 | no pacing of batches | 550 |
| 4 | first-tier compiler only | 1,500 |
| 4 | little inlining | 2,200 |
| 6 | little inlining | 5,700 |
| 8 | default | 6,500 |
| 8 | little inlining | 7,400 |
| 8 | ZGC | no result; cause not looked for |

Little inlining ends the compiling sooner, but with it (and batches of 0.3 ms) `plan` saturated at 22,000 instead of 37,000,
so it was not kept. Pacing batches when cores are short showed no gain in these runs, which never got past compiling; its
worth is unproven. On a busy machine it slowed a lone caller to 2.3 ms a call, so a batch of one thread is no longer paced.

Wrong guess: that a hop would cost about 5 µs outside the kernel. It costs about 20, and a node's one carrier tops out near 33,000 hops a
second. Not tried: smaller parked stacks, and a cache of compiled code.

## Huge pages

They were on for a while, to shorten TLB misses. On the shared machine a node was then evicted in three of four runs that
saved a 65 MB object, and in none of three without them. With a [concurrent collector](heap.md) they are on again.

## Less inlining, after all

With the runtime's steps compiled apart, limits of 1,000 bytes, 150 bytecodes and 9 levels cost nothing at saturation (16,400
against 16,200 plans/s on 4 nodes, side by side). On 4 cores compiling then ended after about a minute, and `peak` reached
3,700 plans/s where the defaults were at 770 and still compiling. Woven Dijkstra stayed at 1.06 of unwoven.

## An express lane that jammed

On `plan` the hottest lock is held about 80% of the time at the target rate, so its holders' messages were written at once.
Under overload a sixth of all hops became such holders, each with a system call of its own, and 8 nodes fell from about
35,000 plans/s to 21,000 (three runs each). Tests on 4 nodes had hidden it, and I had put one bad 8-node run down to noise. Next,
only a holder that left a queue behind it was urgent, and at most one was written early every 0.4 ms (commit afeb05a). That
held the same rates as no express lane at all, with shorter tails past the limit but 26,000 to 27,600 plans/s in overload
against 29,000 to 30,700. It gave `hot` nothing, so it is gone. Those runs also had the JDK's own inlining limits on the
express lane's side, and held no more for it.

## Smaller things

| change | share of a node's profile before |
| --- | --- |
| A store into a field's array leaves no alias, so the state is not encoded again at the return | one of two encodings |
| Backups overlap the cache misses of a message's records | about 5% |
| A remote exception names only the frames that are kept | 3.6% at `peak` |
| A busy log commits every 2 ms, not every 1 | 10% at `peak` |

None was timed alone; each is below the noise of the machine. `Pacer` still has no clean measurement: on 4 cores, gaps and
batches of up to 3 ms gave 3,980 plans/s against 3,600 with 1 ms, in one pair of runs.

## Waking costs more than a hop

On `hot` the hottest lock is held across about a dozen messages, each of which had to wake a sleeping loop. Three designs, on
12 cores of an otherwise idle guest, with `plan` running on 12 others:

| design | `hot` held, three runs | `plan` held, three runs |
| --- | --- | --- |
| poll for 0.5 ms after such a holder leaves (e410b6e, measured on another day) | 7,500 at best | not measured in this series |
| poll for 10 ms | 7,500, 7,500, none | none, 24,000, 28,000 |
| and end the batch when the holder leaves, if the last batch drained | 9,000 each time | 28,000, 24,000, 32,000 |

The condition is what the express lane lacked: under overload no batch drains, so batches stay long. The price of polling is
CPU on a machine that has it to spare.

Polling for 1.5 ms after a lone thread too (42fc749) was meant to shorten an unloaded plan, and lengthened it. Switched on and
off in one running cluster at 100 plans/s, it lost eight of nine pairs, on 6 and on 12 busy cores: p50 4.2 to 6.1 ms against 3.7 to
5.4. The likely cause is that Linux puts a socket's reader on its writer's core, expecting the writer to sleep.

## Cache misses

Fetching the table entries of a whole batch of calls at once, lending buffers, hashing names once and repacking a bucket in
place gained about 8% together (pairs side by side on 4 nodes). These gained nothing, or were not kept:

| tried | result |
| --- | --- |
| other limits on inlining; no compact object headers | within the noise |
| pinning each node's leading carrier to a core | about 14% less CPU at `peak`. Not kept: threads that the carrier starts inherit its core, and two nodes can pick the same one |
| shared memory between the nodes of a machine | not built. It would speed up only the benchmark, since Kestrel's hops cross machines |

A cancelled plan's exception, rebuilt at each of its 6 to 9 frames, is about 9% of the CPU at `peak`.

## Figures of release 0.1.0

Three runs each on 12 cores, in turn with Hazelcast: `plan` held 30,000, 35,000 and 30,000 against 15,000; `hot` held 7,500 and
9,000 against 3,000 and 4,200, and a third pair gave no ratio.

## Figures of d37cfc0

`peak` through a kill was held on 16 cores in two runs of three, and not on 12. On 4 cores it reached 3,600 plans/s, at 1.1 ms of
CPU each. `plan` held 20,000 to 24,000. A change to a 10 MB map took 244 ms.

## 867ee95 against e66fb7b

`peak` through a kill ran on 6, 8 and 10 cores side by side, three times for each commit in turn. That was a mistake: the guest's CPUs
waited 76 to 1,060 s a run for the host's, neither commit held anything, and the fewest cores that hold stayed unknown. A limit of
190 s cut off three results. These are the ranges of the rest; [Performance](../docs/performance.md) has the newer commit's runs.

| Cores | Commit | p99, ms | Cancel p99, ms | Slowest error, s | CPU-s per 1,000 | Most resident, GB | Late interrupts, late errors |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | e66fb7b | 2,077 to 5,288 | 52 to 63 | 1.1 to 2.8 | 0.94 to 1.02 | 23.8 to 24.1 | 0 to 2, 0 |
| 10 | 867ee95 | 201 to 2,236 | 81 to 115 | 1.8 to 2.0 | 0.97 to 1.06 | 14.4 to 14.8 | 0 to 10, 0 |
| 8 | e66fb7b | 4,989 to 7,541 | 67 to 71 | 3.3 to 6.1 | 0.88 to 0.93 | 23.3 to 23.8 | 0 to 2, 0 to 7 |
| 8 | 867ee95 | 669 to 2,251 | 101 to 109 | 1.3 to 2.2 | 0.92 | 14.5 to 15.1 | 2 to 3, 0 |
| 6 | e66fb7b | 14,623 to 16,007 | 78 to 87 | 4.1 to 5.5 | 0.85 to 0.88 | 21.5 to 23.8 | 4 to 15, 0 to 7 |
| 6 | 867ee95 | 7,545 to 7,557 | 131 to 140 | 2.7 to 4.1 | 0.77 | 14.7 to 15.5 | 6 to 26, 0 |

Memory fell by over a third and the p99 by half or more, but **the cancel p99 rose by half or more**, also in the quietest run. The
cause is not known.

`plan`, `hot` and single operations were measured at c178c3f alone. Against the figures published with e66fb7b, which came from another
day with nothing beside them, a `put` in a 10 MB map went from 71 to 2.4 ms and a remote call from 262 to 209 µs. `plan` held 24,000
where it had held 24,000 to 28,000, and `hot` 7,500 to 9,000 where it had held 9,000 to 10,500; the peer did worse too. **Woven Dijkstra
went from 0.92 of unwoven to 1.59**, and a thread's start and join from 1.9 to 3.8 µs. Both still need a run in turn with e66fb7b.

## cdda463 against e66fb7b

The same layout on a quiet host, in five alternating runs; [Performance](../docs/performance.md) has them all. The cancel p99 and woven
Dijkstra are level with e66fb7b again. A plan's CPU fell by only 2% on `peak` and 5% on `plan`, and no rate held rose. On 10 cores `peak` was held
once, against four times. There the slowest failure error took 1.0 to 4.5 s against 0.5 to 0.7, and `notifyAll` went from 63 to 106 ms; we know the cause of neither.

One run of `bench-operations` failed between `changes` and Dijkstra's figure, and our summary had dropped the message. Keep a failed run's last lines whole.
