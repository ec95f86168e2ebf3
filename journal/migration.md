# Migrating the states of earlier releases

**Problem.** A state of format 1 or 2 records too little of its classes. After some edits its bytes are those that it would have with none, so a load cannot
refuse it (`older-layouts`, `older-numbers`). Format 3 records enough, but only in objects that are saved again, and an object may never be.

## How an object is saved again

| Option | Outcome |
| --- | --- |
| Call each object, as a client would | Not built. It queues behind monitors, runs `@OnLoad`, fills the heap with bodies that must stay, and can make an object that was deleted since it was listed. |
| Convert the data folder or the backup offline | Not built. The cluster is down meanwhile, and shared keys cannot be hashed. |
| Load a scratch copy on the primary, and replace the stored value if it is unchanged | Chosen. |

Both states hold the same values, so a body in the heap need not hear of it. Only its next write must be whole, since a patch would not fit. The same argument
covers objects on loan. So nothing waits for a holder.

The scratch copy skips the body's own transient initialisers, which may start threads. That is safe only if no part can reach the body, since a key's saved hash could depend on them.
Its checks of retyped fields still run. At first they were skipped too, so a `List<String>` was saved as a `List<Long>` that no later load would refuse.

At first it called its keys to hash them, and a watchdog failed a call that waited for a monitor. But those calls loaded keys, ran their hooks and made deleted ones anew, in objects that
nobody had asked for. Now every question is a probe of the key's saved state, and the watchdog is gone. A key of over 16 KB is not asked for its hash, or it would be decoded once for each of its
holders. A collection with an unanswered key is saved with no hashes. A made-up hash would have lost the entry once the key existed again.

## Where progress is kept

In a key of each shard's log. A file on each node would be wrong after a move, or on an old disk. The controllers would need a new log format, and could be ahead of a shard after an accepted loss.
No cursor is stored: the first byte of each state is one. A new cluster pays one record for each shard, once.

`ShardWriter` tells the migration of any older state that is written, by one comparison of a byte. That covers a restore, and also an undoing that goes back to an older state after the pass has gone by.

## The gate

| Option | Outcome |
| --- | --- |
| A node with another digest does not start | Rejected. A start with the wrong jar would lock out the right one, and no backup could be taken. |
| Record the digest at the first start | Rejected. A start with no application would be recorded. |
| Record it at the first older object whose class the application has, and refuse only loads of older states | Chosen, with `--accept-app` as the way out. |
| Take states that differ from the classes for a sign of an edit | Wrong. Objects keep their layouts through any number of releases. |

The earlier releases' nodes and backups have no digest, so an edit that is made together with the upgrade is not noticed. A sweep makes such a mistake worse than lazy loading did: a field that is `transient` in the wrong jar
would be deleted everywhere within seconds. So the migration drops no field until the operator says so.

A skipped object does not keep the gate shut, or the version that mends it could never start.

## Objects that the new rules refuse

A method that only reads may end in a save, so such an object was unreadable at first; `MigrationTest` showed it. Saving it leniently in format 3 would lose the knowledge that it is excused. Comparing it with a second
load would miss a change to a pooled instance, which both share. So a load of an older state is written once under a `Waiver`, and a refused save that gives the same bytes returns the old state.
A refused change to the pooled instance cannot be undone, and at first every later read was refused for it. So after an undoing the body is compared with a new copy of its state.
The cost is one more encoding for each load of an older state. If such an object also lacks an added field, the field's default is not saved, and is worked out at each load.

## Figures

0.4.0 wrote 100,000 small orders and four maps of 400,000 entries. Three cold nodes, their controllers, the console and a client shared three cores of a busy machine. Four threads
wrote to random orders, from a few seconds after the start. The migration works for 2 ms and rests three times as long; no other share was tried.

| Run | Migration | Calls meanwhile, worst 4 s: p50, p99, longest | Calls afterwards: p50, p99 |
| --- | --- | --- | --- |
| 1, before format 3 was complete | 14.7 s | 6, 43, 144 ms | 2, 8 ms |
| 2 | 11.3 s | 11, 62, 83 ms | 1, 6 ms |
| 3, with a node added, and another killed and restarted | 16.8 s | 22, 142, 152 ms | 1, 7 ms |

The calls meanwhile also met cold JVMs, and no run without a migration was made to tell the two apart. In each run every object was read back, and the counters added up to the acknowledged writes.
