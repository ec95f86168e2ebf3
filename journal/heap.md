# A concurrent collector, and a heap that follows its live data

All figures are single runs on a 32-vCPU AMD EPYC guest that other work shared, unless they say otherwise. In that guest a
read outside the 1 MB second-level cache took 170 to 460 ns, half of it for the TLB, and the first touch of 2 MB about 10 ms.

## First with G1

Nodes must start small (400 on a machine) and still take gigabytes when they need them. With G1's default
sizing, a node with 140 MB live grew its heap to 3.3 GB within 30 s, never ran a marking cycle, and kept growing its
resident memory. G1 expands whenever pauses take over about 1% of the time, and on busy cores they always do.

Each row is one short run of `peak` at 2,000 plans/s on 4 nodes with 200,000 objects. The machine had about three
runnable threads for each core, so the sizes mean something and the pause times do not. The first run was longer, and
also added and drained a node.

| options | heap | most resident |
| --- | --- | --- |
| defaults | 3.3 GB | 1.7 GB |
| young generation capped at 96 MB, `GCTimeRatio=3`, huge pages | 7.7 to 11.6 GB | 1.3 GB |
| no growth by pause time, 65 to 85% free after marking | 0.8 to 1.7 GB | 0.95 GB |

The second row was a wrong guess: a small young generation collects more often, which G1 reads as a reason to grow. The
third was in release 0.1.0. It ran four or five marking cycles a minute, with no full collection and no failed
evacuation.

## Why G1 had to go

At `peak` a node promotes 25 MB a second, nearly all parked stacks. It paused for 12 to 26 ms every 300 ms, and a plan
visits nodes about 18 times. "65% free" also ratcheted the heap to 3.1 GB, since garbage counts as used at the end of marking.

| collector, at `peak` on 12 cores | p50 / p99, ms | cancel p99, ms | CPU-s per 1,000 |
| --- | --- | --- | --- |
| G1 as released | 38 / 113 | 35 | 1.27 |
| G1, large pages | 73 / 458 | 54 | 1.30 |
| G1, large pages, 8 MB young | 101 / 284 | 51 | 1.34 |
| G1, large pages, 5 ms goal, 30% free | 25 / 98 and 34 / 103 | 30 and 35 | 1.18 and 1.27 |
| ZGC | 32 / 87 | 15 | 1.31 |
| Shenandoah, generational | 22 / 97 | 18 | 1.21 |

The smaller young generation was a wrong guess again: each pause then touched a fresh large page. And any small one
collapses under overload, when threads outlive it and 40% of it is promoted. `plan` on 4 nodes and 7 cores, in pairs side by side:

| | at 14,000 plans/s, p50 ms | offered 30,000, plans/s done |
| --- | --- | --- |
| G1 as released | 8.4 | 13,200 |
| G1, large pages, 5 ms goal | 3.9 | 9,500 |
| ZGC | 18 | 13,200 |
| Shenandoah, generational | late, still warming | 15,000 |
| Shenandoah | 40, still warming | 16,100 |

ZGC gets no large pages by default, and takes the slow path for every park. Generations buy nothing here: old data is
byte arrays, which cost nothing to mark. So it is plain Shenandoah. **The price:** below saturation, `plan` is slower than
under a well-tuned G1, and Oracle's JDK is out. The G1 settings are at commit 37fb7ee.

That price was larger than these pairs suggested. They compared overload, where G1 collapses, and not the highest rate held.
On 8 nodes `plan` now holds 20,000 to 24,000, where 37fb7ee held 30,000. Inlining and the express lane were ruled out, so
the collector was the suspect. G1 with the later admission and compiler settings was tried again, and collapsed as before:
offered 28,000 plans/s, it finished 19,000.

The cause was narrower than the collector. A virtual thread that parks while it holds a JVM monitor is thawed on the slow
path, which under Shenandoah rewrites its stack and then returns one frame at a time. The weaver had kept each
`monitorenter` beside Weft's own lock. Without it, where the lock's type is known to be shared, 4 nodes went from 12,200 to
15,300 plans/s (one pair, side by side).

## When to collect

- A soft limit of 48 MB made an idle ZGC node collect without end (52% of a core). A timer cost 3% when idle.
  So `HeapKeeper` asks for a cycle when the heap has doubled.
- Shenandoah asks for large pages only in its initial heap, which `smaps` showed only after the figures above had
  been taken. Starting at the full size gained 5 to 17%, but an idle node went from 136 MB to 157-173, because each
  thread's first allocation buffer filled a page. With buffers of 128 KB it is 138 to 146.
- A cycle's cost follows the parked threads, not the garbage, so the rest after a cycle went from 12 to 40 times its length.
  Without a bound on growth meanwhile, a node at `peak` reached 2.9 GB resident.
- Nodes under one load doubled their heaps at the same moment, and their cycles together made `peak`'s slowest plans.
  Hence the random delay.

## Memory against cores

At `peak` on 8 nodes a node allocates about 70 MB a second and keeps about 160 MB, a quarter of it parked stacks. A cycle copies half
of that, whatever the garbage. Five clusters ran side by side on an otherwise idle guest, each on 6 cores, which they filled.
Two runs, with a kill:

| growth that ends a rest | collector's cores | CPU a plan, µs | all processes resident, GB |
| --- | --- | --- | --- |
| 400 MB, about what is kept | 0.45, 0.50 | 770, 776 | 13.6, 14.0 |
| 192 MB | 0.76, 0.76 | 825, 804 | 12.3, 12.7 |
| 192 MB, generational | 0.68, 0.80 | 816, 821 | 13.1, 13.8 |

The aim was 8 GB, and was missed. Each gigabyte saved costs a quarter of a core, and cores are what users pay for. Generations do
not help, since the parked threads are young and survive. What would help is allocating less.

The limit of 192 MB was chosen for a while, and was a mistake: it saved memory, but `peak` became slower than in the release before.
Four clusters side by side on an idle guest, 8 cores each, two runs with a kill:

| growth that ends a rest | collector's cores | CPU a plan, µs | all processes resident, GB |
| --- | --- | --- | --- |
| 192 MB | 0.72, 0.81 | 902, 914 | 11.6, 11.7 |
| 600 MB | 0.27, 0.35 | 860, 879 | 13.9, 14.1 |
| 1,200 MB, and rests twice as long | 0.19, 0.30 | 858, 859 | 17.8, 19.0 |

The limit is now an eighth of the largest heap, between 192 and 768 MB, so a small machine keeps the small one. Leaving zero bytes out of the
tables' cells went too. It saved about 1.2 GB, partly because the benchmark's states are mostly zeros, and cost 2% of the CPU.

An earlier run, with the small limit, grew from 8.0 to 9.0 GB in ten minutes. Whether that was a leak is not known.

## Garbage that passed for live data

A node at `peak` on few cores grew to 1.6 GB, though a dump showed 87 MB live: 40 of replication's tails, 30 of parked frames and 15 of the JVM's own.
A cycle on full cores lasts seconds, all that is allocated meanwhile is left over, and `HeapKeeper` took that for live data and let it double. It now subtracts what was allocated.

Memory is also dearer than was thought. In these guests the first touch of 2 MB takes 5.4 ms, and a later one 0.25, so each gigabyte costs the carriers 2.7 s.

So the growth in a rest was cut to 256 MB, and that was the old mistake again. `peak` through a kill, clusters side by side on an AMD guest:

| growth | cores | the nodes' collectors, µs a plan | all processes resident, GB | p99 before the kill, ms | back to full rate, s |
| --- | --- | --- | --- | --- | --- |
| 128 MB | 8 | 71 | 10.8 | about 140 | 6.8 |
| 256 MB, beside it | 8 | 44 | 11.0 | about 115 | 7.5 |
| 256 MB, on a busy host | 10 | 48 to 51 | 10.8 to 11.1 | about 110 at best | 26, 21, 24 |
| 768 MB, beside those | 10 | 32 to 43 | 13.3 to 14.2 | the same | 22, 17, 21 |

No growth reaches 8 GB, since the copies take 2.4 and the thirteen JVMs 1.8 before any heap, and the burst after a kill sets the heaps' sizes. It is now 512 MB, which was chosen between the rows and not by a run of its own.

The slowest plans meet a node's cycle, but not its pauses, which take 1 ms at the median and 7 at p90. By a profile, each cycle costs the carrier:

| | ms |
| --- | --- |
| entering each compiled method anew, twice | 11 to 16 |
| load barriers while objects move | 5 to 14 |
| the marking barrier's queue, for as long as marking lasts | 3 to 13 |
| touching new pages, since the heap is at its largest just then | 4 to 65, early in a run |

Not unloading classes saved none of it. At its normal priority the collector ended sooner, and p99 was the same.

A cycle costs about 0.5 µs for each live object, whatever their size. These gained nothing, each on single nodes of one cluster:

| tried | result |
| --- | --- |
| Generations, now that frames are heap objects | the collector took 52 µs a plan against 33 |
| The serial collector or G1, with 10 or 16 MB young | half of it survives each time: pauses of 30 to 130 ms, and 120 to 146 µs a plan. The serial one saved the carrier a tenth |
| Copying only regions that are 70% garbage; those that are 5% | 49 to 55 µs, against 51 to 65 |

## Where the memory is

By `smaps`, `pagemap` and the JVM's native tracking, in `peak` on 4 nodes with 1,000,000 objects or fewer, at 3,300 to 3,850 plans a second. Each node then has about its share of the full load.
They were on 4 cores of a busy guest, and overloaded while they warmed up.

| a node | MB |
| --- | --- |
| heap that threads have allocated in: 448 of growth, and what came during a wait for a turn or a slow cycle | 540 to 600 |
| heap that the collector has copied into, at its far end. Survivors go to and fro between two stretches | 160 to 190 |
| stray regions; see below | 50 to 90 |
| the tables' cells, before they were [packed](tables.md#cells-without-what-their-class-has-in-common) | 266 |
| the collector's marks | 40 |
| the class cache and the JVM itself, mostly shared but counted for each process | 60 |
| compiled code, classes, stacks and the rest | 60 to 80 |

Only 92 MB of that heap was live: 38 of byte arrays, 13 of buckets, and about 35 of frames, segments and resident objects. The driver took 650 MB for 61 live, the other client 324 for 13,
each controller 170 and the command 140. Buffers of the log and the links were too small to show.

Packing the cells took all processes from 6,402 to 5,443 MB for 1,000,000 objects, in one pair of runs with no kill. The p99 was 56 ms in both, and the CPU 889 and 846 µs a plan, which is within the noise.

The rest of the way to 8 GB is heap, and no free way to shrink that was found. These were only reasoned through:

| option | why not |
| --- | --- |
| Less growth | 8 GB needs about 290 MB, and so half as many cycles again. Allocation is too flat to make up for that: no site has a tenth |
| Letting the collector uncommit | It does so after every requested cycle, from the busy end of the heap, and a region comes back without its large page |
| Giving a burst's memory back by `madvise`, on arrays that are allocated for that | Large arrays lie at the unused end of the heap. A smaller one keeps its header's page, which the kernel makes large again |
| A smaller reserve for the collector, so that its stretch adjoins the threads' | The same option bounds what one cycle may copy, so a large live heap would end in a full collection |

## Why a long run's memory rises

It is no leak. In five minutes of that load, all processes went from 5,491 to 6,018 MB, while a node's heap held 83 to 93 MB after a collection at the start and 86 to 91 at the end. There are three causes, and each has a bound.

- **Stray regions.** Shenandoah reserves the top 5% of the heap for copying. When the copying is over, it lends the threads as many of those regions as it is about to free, from the reserve's bottom, and the threads
  allocate from the top of what they have. So each cycle touches 2 to 8 MB at a place that depends on how much it freed. `pagemap` showed regions 198, 256 and 336 MB into the reserve, after cycles that had freed about that much. They cannot exceed one growth.
- **Records.** A heap keeps the most that it ever used, and a longer run meets a longer stall. One node's went up by 32 MB at once.
- **Cells** now grow as a state leaves its first values, up to the size that they always had.

**Wrong guess: that the driver leaks.** Its heap kept 2 MB more after each cycle, from about when a profiler was attached to it. In 200 s without one, it stayed between 49 and 55 MB.

## An idle JVM

400 idle nodes took 5.1 cores, for 80,000 wake-ups a second.

| a node's thread | wake-ups a second | cure | now |
| --- | --- | --- | --- |
| the JVM's periodic task | 107 | Shenandoah's pacing enrols a task that runs every 10 ms, even with no cycle under way. It is off | 10, for counters that no option stops |
| the collector's control thread | 50 | it sleeps 100 to 400 ms, and a cycle starts that much later | 2.5 |
| `HeapKeeper` | 10 | it looks again when half of the room should be gone | 1 |
| the monitor deflater | 4 | every 5 s | 0.2 |
| the carrier | 17 | ticks that stop when nothing is pending, and fewer renewals | 5 |

They now take 0.78 cores with their controllers and console, on an otherwise idle guest. Without pacing, a process that outruns a cycle
near its heap's limit stops until the cycle is over.

## Finalizers, and two equal method types

`invokeExact` threw "handle's method type (Identity)Object but found (Identity)Object" once in about a hundred starts, and later, at
another call, in 3 of 84. The JDK compares method types by identity, and interns them in a table of weak references.

Shenandoah in JDK 25.0.3 clears weak references to live objects. It marks what an object with a finalizer reaches as only
"finalizable", and upgrades the mark when a strong path turns up. But it visits a class loader's own roots once in a cycle, with
whichever strength comes first. A linked call site's method type is held only by those roots. So if a finalizable object leads to
the loader first, the type leaves the table while the call site keeps it, and the next handle gets a second one. We inferred this from
the collector's marking closure and the runs below, and found no report of it.

Netty's allocator had the finalizers. A node no longer makes one, but TLS engines have them too, and so may any library.
`CollectorOptionsTest` puts a loader at the end of a long chain, so that the finalizer wins:

| Option | Runs of 10 that fail | |
| --- | --- | --- |
| none | 10 | |
| `-XX:-ClassUnloadingWithConcurrentMark` | 10 | |
| `-XX:-ClassUnloading` | 0 | Every loader is then a strong root, but an application that generates classes would grow without end. |
| `--finalization=disabled` | 0 | Chosen. Finalizers are deprecated for removal, and Weft releases its TLS engines itself. |

In real nodes that had Netty's allocator and no class cache, a thread that made a handle and collected, 60 times over, failed in one node of four.

Wrong guesses:

- A race in the table, or a plain fault in weak references. Loops of interning and collecting showed nothing, since they had no finalizer.
- The class cache, and the identity hashes that Weft gives to classes. The first failure is older than both, and a class gets Weft's
  hash only if it has none yet.

`invoke` hid the fault at our own calls only. It stays, since it costs nothing and a client in the user's own JVM does not get our options.

## A cycle within touched memory

At `peak` on 6 cores of a busy guest, cycles covered 35 to 45% of the time. Of the slowest 1% of plans, 80 to 90% had met one, and most of the others a slow sync.

| a plan's way out met | share, % | p50, ms | p99 |
| --- | --- | --- | --- |
| no cycle | 55 | 14 | 34 |
| a node's marking | 13 | 22 | 47 |
| the 40 ms after it | 4 | 26 | 68 |
| its copying and updating | 16 | 24 | 57 |
| the driver's cycle | 9 | 23 | 45 to 67 |

A cycle used to fall due when the touched memory was full. So the wait for a turn and the cycle itself ran beyond it, whenever they set a record, and each fresh large page stalled the loop.
Now a heap that must grow takes all its room at once, and later cycles fall due at four fifths of what it has touched. `HeapRoomTest` shows that a steady load then touches nothing new. **That costs memory:** all processes took 9.7 GB for 9.3, with other changes in between.

Its own gain in latency was not resolved. A node whose heap was touched in advance had 0 to 15 ms of long batches in each cycle, and the others 20 to 200. But in a later run, nodes with few page faults differed as much, probably by whether they shared a core.
In the next full run, 30 s had some 100 batches of over 6 ms in cycles, where 33 s of the one before had 700. That one had its leaders unbound for a third of the time.

What is left of a cycle, on a quiet guest:

| | ms |
| --- | --- |
| the collector's thread, with a full load; with hardly a parked thread | 135; 74 |
| of that, going through all compiled methods to unload classes. A cycle that is asked for always does | 34 |
| the leader's first entry into each compiled method, twice. Each takes about 7 µs, probably for an instruction that leaves the guest | 24 |

**Young generations were tried again,** on single nodes of one cluster, now that frames travel. Their leaders took 8 to 15% less for each thread. But 16 MB of a second's 53 survive.

| collector | young, MB | its share of a core, % | pauses, ms |
| --- | --- | --- | --- |
| Shenandoah | | 2 | |
| G1 | 16; 24; 6 | 8; 9; 11 | 15 to 50; 17 to 90; 8 to 38 |
| serial | 10 | 9 | 22 on average |

About half of each pause was the first touch of old space, so a settled heap would do better. It is worth another try once under 5 MB a second survive, since it is also the only known way to 6 GB that costs no cores.
