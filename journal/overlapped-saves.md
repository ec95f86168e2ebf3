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

Past 32 nodes the questions about dependencies were most of the traffic (387 packets a plan on 100 nodes, 143 without), so there
a thread waits for its saves before it leaves a node, and only the early hand-over remains.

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
  monitor was granted, kept the hold in its footprint and was reported stuck for ever. Several guesses about lost `Dead`
  messages were wrong; the trace's "stuck" warning gave it away.
- Left alone, a stalled shard's records spread through hot objects to every thread, and all would fail if one were lost.
  Hence the rule that nobody takes on a dependency that has been open for 50 ms.
