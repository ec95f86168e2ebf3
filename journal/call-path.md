# A flatter path for a call

## Problem

A `peak` plan cost about four times its [roofline](../docs/performance.md), and no method had over 5% of a node's profile. So we
listed what one hop does. It took the loop lock about 19 times and read the clock about 25 times, parked under 15 compiled frames,
searched its state for differences twice, and encoded every open version of its object again.

## Method

Two clusters of 3 nodes ran at once on the same 5 cores of a busy Intel guest, one for each variant, so that both met the same
noise. `peak` ran at 2,200 to 2,400 plans/s and `plan` at 5,000, with 400,000 objects. The figure is the cores that the nodes used, in one
pair of runs, and we would not trust a difference under 2%. Runs one after the other differed by up to half. Shares are of a
profile of 8 nodes at 5,500 plans/s on those cores, unless a table says otherwise.

## What was kept

The first group took the nodes from 1.43 to 1.36 cores on `peak`, and from 1.21 to 1.14 on `plan`. Its parts were not timed alone,
so these are their shares of a profile of `peak` on 4 nodes.

| change | before | after |
| --- | --- | --- |
| One reading of the clock serves a hold of the lock. A call finds its owner and leaves in one step, and comes back in one | clock 2.0% | 1.3% |
| A small state that keeps its length is compared word by word, and saved as a patch with only its newest version | the write, 7.4% | 6.7% |
| The same | `History.encode`, 7.7% of allocation | 0.8%, and 2.7% for patches and versions |
| The scheduler knows a thread's segment, so there is no thread-local | 0.3%, and 136 bytes a thread | no bytes |
| A monitor's queue and waiters, and the idle cells, are linked through their members | about 0.5% | |
| A notify in the object's own code takes no route | not seen apart | |

Later changes were each too small for the method. Their shares before the change bound what they gained.

| change | share before |
| --- | --- |
| Fewer methods under a parked call: its stack went from 1,670 to 1,430 bytes a frame | thawing, 4.8% |
| Owed notices are scanned in a flat array | 2.4% |
| The heartbeat looks only at heads and at the member's own threads (615 to 610 µs a plan) | 1.8% |
| A thread that only starts others probes its stack at every eighth start | 7.6% of a client |
| A call that returns with unsaved records leaves its thread parked until they are saved | one of its three resumptions on a client |
| A joiner that the loop schedules goes on in the same batch | start and join went from 2.4 to 2.3 µs |

In single runs on those cores, a remote call then took 31 µs beside RMI's 27, and a start and join 2.3 µs. At e66fb7b they took 38.5
beside 24, and 5.5.

## What failed

| tried | nodes' cores, without and with |
| --- | --- |
| The JDK's own limits on inlining, on `plan` | 1.44, 1.42 |
| When a return arrives, reading the parked thread's frame, cell, route and stack header together, so that their cache misses overlap | 1.18, 1.20 |

**Wrong guess: that removing steps would remove their share.** Much of what a profile charges to a clock or a lock is the wait for
earlier cache misses, which those instructions must drain, and it moved to the next such instruction. Merging steps and flattening the stack
left the thread package's own samples nearly level. A node's time goes to memory that has left the cache: 240,000 parked frames,
2,000,000 objects, and the code itself after each switch of process.

**The gain did not reach the release.** With the smaller heap, packed values, the timing of every call and the split of `ThreadSegment`
that were made beside it, the nodes took 1.43 cores against 1.32 at d506138, with 877 MB a node against 1,257. Carriers went from 1.16
to 1.19, and the collector from 0.09 to 0.13. A plan still allocates about 45 KB besides stacks, against a goal of 15, and no one
source has over an eighth of that.

## A second pass: allocation and look-ups

A profile of 8 nodes at `peak`, on 8 cores of a busy AMD guest, was as flat as the first. The collector had 13% of the nodes, and
thawing stacks that it had seen about 4%. A plan allocated 48 KB besides stacks, and a node kept about 800,000 objects alive.

These changes took the nodes from 2.55 to 2.51 cores together, in one pair of clusters side by side (4 nodes, 3,200 plans/s), and
from 2.54 to 2.52 on `plan` at 7,000. That is within the method's noise. On 4 nodes, allocation went from 41 to 40 KB a plan, though the second run had a busier machine and so larger
sets of dependencies. None was timed alone, so their shares of that profile bound what each gained.

| change | share before |
| --- | --- |
| Segments and resident objects are found by a 64-bit hash in one array (`HashedTable`) | 1.9% of CPU; 30,000 live objects |
| A busy link keeps its spare chunk. It lost it at any tick that found all acknowledged, and grew another from 256 bytes | 2.9% of allocation |
| An object is decoded from the store's own buffer, and not from a copy | 2.1% of allocation; 7.3% on `plan` |
| A union of dependencies is sized exactly, and adding one record makes one set and not two | 6.7% of allocation |
| A history knows the length of its versions, and keeps them in an array | 1.4% of CPU, with its patches |
| The messages of a fragment share one reader | 1.9% of allocation |
| A parked call keeps no handle alive, and a visiting thread needs no lambda | 36,000 live objects |

**Wrong guess: that fewer compiled frames under a parked call would pay.** It has 10 to 12. Forcing seven of its methods inline, with
compiler commands, gave 773 µs a plan on the nodes against 778.

**`notifyAll` with 10,000 waiters is slower than at e66fb7b only while its code is being compiled.** `bench-operations` times five
rounds, and gave 84 to 155 ms against 56 to 66 in four alternating pairs. From about the fifth round on, both take 25 to 90 ms. In those first
rounds the compilers have about 70% of the CPU samples. The client's optimising compiler took 4.5 to 5.0 s against 3.2, mostly for a few methods
that each inline the whole call path. Five commands that keep the lock and the steps from being inlined gave 104, 72 and 68 ms
against 93, 94 and 67, so they were not kept.

## Not built

| idea | why not |
| --- | --- |
| Socket writes or backups on a second carrier | they are about a tenth of a carrier each, and 12 cores have few to spare once 8 carriers are full |
| An ordinary thread writes its own call, and spares the loop a wake-up | such a call takes 48 µs against 31, but two threads would then use the sockets |
| A cancel's trace without a walk of each stack | only the walk shows the application's frames between two calls. Traces cost about 3% |
| A pool of virtual threads | thread-locals would pass from one call to the next |

## A backlog that fed itself, again

On 100 machines, the node of a hot object fell to 55 calls/s with 45,000 queued, and stayed there for minutes. Nearly half of its
time went to walking the object's list of running threads. A call that entered while a saver had the object frozen joined that list and
then yielded, behind the backlog. A saver that yielded went there too, with the object still frozen, so every queued call joined.

This was the [second such walk](hot-path.md#a-backlog-fed-itself), so the list now has an invariant: nobody is in it merely because
they wait. A thread that leaves its carrier with nothing to save leaves the list, whatever it waits for, and joins it again before it
runs. A saver's thread is urgent. Having new calls sleep on a frozen object was not enough, since thousands that sleep or wait for a socket
inside an object would still have been walked. The cause was read from that profile and the code. `CrowdedObjectTest` pins the
invariant, and does not reproduce the collapse.
