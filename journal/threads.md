# Threads, holds and fencing

## Handles are not interned

`==` on shared objects must agree everywhere. A weak table of handles gives that for nothing in the weaver, but at the
target rate each node would make over 100,000 weak references a second, all copied by the collector. That was estimated,
not measured. So `==` is woven, and a small idle object is dropped and loaded again rather than kept.

## The call chain is a stack

Java nests calls and monitors, so a thread's frames and holds are a stack, and what a member remembers is always a prefix
of it. Three things follow: a return need not carry it, a re-entry is a push with no message, and no member blames an
eviction that the thread has left. The first version dropped the caller's own entry when a remote block was entered, so
the block's lock was never freed if that process died. The simulation and a cluster test found it within a minute of each
other.

## One barrier for every death

A thread can also die with no eviction: an operator kills it, a shard cannot be served, a write that it saw is lost. At first the
controllers listed each such thread, and the eviction's barrier was reused. That fed on itself. A failover took over 3 s on cold
nodes, so calls to its shards began to fail, each asking for a new fence, and the barrier that the shards waited for did not finish
for 26 s. The simulation never showed it; `weft check` at 2,000 plans/s did. [Fencing](fencing.md) has what replaced it.

## Overload is measured in time

Starts were first held back when a node had 2,048 calls waiting, and the news travelled on returns. A cold node needs
seconds for that many, and returns nothing meanwhile. A node now tells the origin at once when a call has waited 100 ms.

## The runtime holds a synchronized method's monitor

With only the woven enter and exit, a method's result was copied after the release, when the next holder could already be
changing it. The runtime takes the monitor around the whole call.

## Moving a shard that is never idle

The log moves in one step, and objects in use stay behind on loan and save through the new primary. Moving waiters with
their stacks is impossible, and waiting for a quiet moment never ends at `peak`.

## Locks held between calls

A `ReentrantLock` that a method leaves locked is in no call chain. Its node travels with the head as an anchor. An outside
audit found that an ordinary thread with a dead anchor counted as outside, and went on under a new ID with no error while
another thread took the lock. It now counts as inside until it has had its error.

## Unlocked writes beside a dead thread

A thread that died in an unsynchronized method left its fields marked until it was fenced, and others' saves skipped
marked fields so as not to save its writes. For an array or a collection that skipped their own changes too, and the
rollback then wiped them: calls returned, and their writes were lost. The simulation and `weft check` never saw it. A check written from the
docs alone did, in 10 of 60,871 array stores under network cuts. No monitor promises to undo such a field, so now a
living writer saves it as it is, and the rollback leaves alone what a living call has touched.

## A call chain that was no prefix

One simulation seed in 100,000 (70182 at e410b6e) freed a lock while its thread still ran two hops away. The lock's node had
remembered the call chain up to a re-entry of that lock. A re-entry ends without a message, so it went on naming a node
that the thread had long left. When that node died, only the lock's node blamed it, and the members downstream had already
reported to the barrier. A member now remembers the call chain only up to its outermost holds.
