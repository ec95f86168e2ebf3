# Taking the save off the lock's path

## Problem

At `baseline` (ac29bc2) a monitor is held until its save is acknowledged, and an upstream lock is held through every save
downstream, one after another. On 12 cores `hot` saturated near 3,200 plans/s, with a p99 of 449 ms already at 2,000. Even
`plan` is bound by a lock: its hottest key takes 0.35% of the plans, and past 25,000 plans/s its queue never drained.

## Designs

| design | outcome |
| --- | --- |
| Hold the lock until saved | built: ac29bc2, and last on main at 8ca07a5 |
| Hand the lock on, but keep a record from the disk until its dependencies are saved | dropped on paper. The next holder's records depend on the last holder's, so the same chain of saves remains, only outside the lock |
| One cluster-wide watermark, and roll everything above it back | dropped on paper. One paused node stops all output, and one crash fails every thread |
| Records travel with the thread, and are stored with whatever depends on them | dropped on paper. A chain of 6.5 records would carry 21, each stored three times |
| Let an outer write survive without the inner release, since it was made before the call | dropped. A transfer could then keep its withdrawal and lose its deposit, after both locks were released |
| Messages and stored values name their unsaved dependencies; void versions are undone on first use | built: c5790f6, and kept |

One run each, 12 cores, 5 s windows, 2,000,000 objects, the two commits in turn (ac29bc2 and 68c672c):

| load | held until saved: p50, p99 ms | CPU-s per 1,000 | overlapped: p50, p99 ms | CPU-s per 1,000 |
| --- | --- | --- | --- | --- |
| `plan` 15,000 | 11.0, 58.8 | 0.583 | 4.1, 10.5 | 0.623 |
| `plan` 25,000 | 14.2, 51.4 (p99.9 591) | 0.379 | 5.6, 15.2 | 0.389 |
| `plan` 35,000 | fell behind | | 6.3, 18.5 | 0.281 |
| `hot` 2,000 | 7.1, 449 | 2.72 | 2.7, 4.5 | 2.74 |
| `hot` 5,000 | 3,174 done; p99 15.6 s | 2.02 | 3.1, 5.9 | 1.45 |

The second commit also has a change to the store's pages and the heap's flags, so the CPU columns are not the save design's
alone.

On nine real machines ([the figures](scale.md#the-two-ways-to-save-on-nine-machines)) the overlapped design held twice the rate
of ac29bc2 on `plan` and on `hot`. A first round there put the price at 14 to 22% more CPU. With the two sets of machines
swapped it was between 15% less and 6% more, so that round had mostly measured the machines.

## Among hundreds of nodes

Past 32 nodes the questions about dependencies were most of the traffic (387 packets a plan on 100 nodes, 143 without), so e66fb7b
had a switch: in a large cluster a thread waited for its saves before it left a node. That held every lock through the saves downstream
again, and the 8-node tests ran a protocol that 400 nodes did not. The floor (`bench/floor`) promised more: on 100 machines at 7,700
plans a second its p50 is 36 ms with overlapped saves and 83 ms with a wait at each hop.

The floor has no objects, so nobody inherits a dependency there, and nobody needs to hear of a save. We tried four forms on one set of
100 machines, with 400 nodes and 300,000 objects (2,000,000 in the first), one 15 or 20 s window each. The floor's p50 on them was 40 ms.

| form | `peak` at 3,000: p50, p99 ms | at 5,500 | offered 7,700 | frames a plan at 5,500 |
| --- | --- | --- | --- | --- |
| 1. A notice follows each head. Visitors of a hot object wait first. A notice that is 150 ms late is asked for (40c3214) | 144, 771 at 2,000 | collapsed at 4,000: 2,782 done | | over 150 |
| 2. As 1, but ask only after 1.5 s, a mere visitor gives an object nothing, and batches gather for 10 ms | 141, 1,089 | 334, 1,359 | 6,769 done | 44 |
| 3. As 2, and a frame that reads nothing takes nothing (8862cd1); both compilers | 135, 543 | 506, 2,896 | 4,953 done | 41 |
| 4. As 3, but wait before each call, with the quick compiler only | 102, 421 | 386, 1,851 | 6,452 done | 37 |

Forms 3 and 4 ran with a fault of that day's code, which walked all of a hot object's parked frames at each release. So they compare with each other,
but their high rates do not compare with form 2's.

- **Form 1 fed itself.** A set had 15 to 30 entries, and one late notice asked about each. At 2,800 plans a second the nodes sent 160,000
  questions a second. The sets were large because a returning thread gave its dependencies to every object on its way back, hot ones
  included. We had reasoned only about the way out.
- **Lazy batches saved little and cost much.** A visitor of a hot object waited 21 to 45 ms for its notice, where a hurried save takes 6 to
  11 ms. At 5,500 the batches fell from 78,000 to 58,000 a second, and 40,000 notices took their place.
- **So the wait stays, but as a choice for each hop.** A thread overlaps its saves if it holds a monitor, or if the link is busy. Otherwise it
  waits. No rule names a cluster size, and locks are never held through saves. Forms 2 and 3 stay too: they keep sets small on busy links.

This gives up the floor's latency for `peak`: eight waits of one round trip each are about as long as all the hops.

Dropped on paper:

| idea | why |
| --- | --- |
| Let the return bring the news | It passes the saving nodes in the wrong order for the objects that inherited from them, and in `peak` 3.9 s late |
| Let hot objects inherit freely | Every hot object would depend on nearly every machine, and one lost machine would stall 60% of plans until its failover |
| Gossip of all shards' saved stamps | Its size grows with the cluster |

The sweep that kept each written object in the heap until its record was saved, and asked about it after 10 ms, is gone. A table of stamps by hash
serves instead. We did not time that alone.

## What made it small

- **Undo on first use.** The first sketch had recovery seal every failed shard, publish the cuts and discard dependents
  everywhere before serving. Keeping the patch inside the stored value removed all of that: replication sees opaque
  bytes, and only has to remember where each term was cut.
- **A flag on the object, not a proof about the code.** Proving a method free of outside effects needs a whole-program
  analysis that `hashCode` and comparators defeat. A woven call before each impure instruction, which marks the object for
  good, is local and exact.

The argument in `docs/internals/saves.md` was committed first (ee66656), and the branch passed 3,000 simulation seeds before
it met a real cluster.

## What went wrong

- 20 of the first 600 seeds never finished. A thread that died while waiting for its dependencies, just after a remote
  monitor was granted, kept the hold in its call chain and was reported stuck for ever. Several guesses about lost `Dead`
  messages were wrong; the trace's "stuck" warning gave it away.
- Left alone, a stalled shard's records spread through hot objects to every thread, and all would fail if one were lost.
  Hence the rule that nobody takes on a dependency that has been open for 50 ms.
