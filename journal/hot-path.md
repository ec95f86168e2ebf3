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
saved a 65 MB object, and in none of three without them. They are off.
