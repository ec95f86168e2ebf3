# Timers, retries and the test session

## The problem

A route planner was written as a new user would write it, and a node was killed under it. Locks and saves held, but reservations leaked: a dead
thread's `finally` cannot call shared objects. The planner also needed its own retry loop on ordinary threads, which nobody could cancel by ID.

## Where a timer is kept

A timer must be saved and undone with its object's hold, and be found after a failover without loading that object. Those pull in opposite directions.
All but the last option were weighed, not built.

| option | why not |
| --- | --- |
| a timer service of its own, as Orleans has | two releases are no transaction: an undone hold would leave its timer, or its cancel |
| the next due time in every stored value's trailer | a new stored format, work in every save, and a failover reads every value |
| index objects, each listing many timers | each `set` is a call to another node, which widens what a kill fails, and rewrites a large state |
| a hidden field that the weaver adds | changes each class's fields and their bits, and `--single` has no weaver |
| **the timers in a visible field, and hints as bare keys in the same shard** | chosen |

A field is saved, undone, backed up and evolved by code that was there already. The hint needs no atomicity, only order: it is written first, and the
thread's dependencies keep the state from surviving without it. The due time is in the key, so a failover reads no value. A timer holds a name and no lambda,
because an edited lambda can make its whole object unloadable.

A flag key spares shards without timers the listing. Asking whether the application has a class with timers would not do: one such class would
make every shard pay.

## What was wrong at first

| guess | what showed it | now |
| --- | --- | --- |
| The state need only remember its one next wake-up. | A far timer beside frequent near ones leaves a far key behind on each round (by reasoning). | It lists four, and no key is over a day ahead. |
| A key can be named by its due time. | A `set` with no delay, between a firing's release and its delete, would write the key that is about to go (by reasoning). | A random ID. |
| `exists` and then a call will do for a firing. | It drops the key of an object whose constructor is still running, and remakes one that is deleted in between (by reasoning). | One operation that waits for the constructor and never runs it. |
| One firing for each wake-up. | Each waits for a save, so a busy depot that awaits each plan's thread would fall behind for ever (by reasoning). | A firing takes all that have gathered. 20,000 threads awaited by one object in 4.6 s left no backlog. |
| A wake-up that the state lists is there. | A version with a `transient` field uses it up without saving; back on the old version it would hide new timers (by reasoning). | Only those still ahead are trusted. |
| Listing a shard's keys takes about 10 ms. | With 31,000 keys, 12,500 of them wake-ups, it held the loop for 20 to 91 ms a shard, and 200 ms for one node's three. | 128 parts, 2 ms apart. All eight shards were listed 0.47 s after the kill. |
| A load hook can be run as a constructor is. | A thread that died in a `synchronized` one hung the object: the undoing waited for the next thread's hook, which waited for the monitor. Constructors had the same bug. | A body that is given up takes its hold's changes with it. |
| A join is a cheap way to await a thread. | The origin encodes and sends the result. | A join that asks for none. |

Polling `isAlive` for awaited threads was rejected: with 30,000 live threads, once a second is almost as many messages as the plans' own.

## Figures

Four nodes, their controllers and a client on three cores of an overloaded AMD EPYC, with data in memory. One run each.

| run | result |
| --- | --- |
| 400,000 objects that set a timer, after 200,000 that do not | 12.4 s and 13.5 s; the first run also warmed the nodes |
| heap for 100,000 wake-ups | about 145 bytes each |
| 50,000 timers due in the same millisecond, on three nodes | median 1.8 s late, the last 3.4 s; the pacing alone allows 2.6 s |
| 69,748 timers set by 46,583 retried tasks, through two kills, a 5 s pause, a drain and a backup | none left, none fired after its cancel or twice in its own object; no task failed; 608 further attempts |
| that backup, restored into three nodes | none left after 8 s, and none wrong |

## Retries

A dead thread's ID cannot be used again, since fencing goes by it. So the handle is a second thread. The obvious one catches its interrupt and passes
it on, but then `interrupt()` returns before the attempt has it, and a plan that was cancelled can still take the quote that comes next. So the origin
passes it on, and acknowledges afterwards. The first version let the attempt register itself when it began. That left a cancel waiting in the queue of starts,
which is long just after a kill; now the start and the registration are one step, and an interrupted handle passes the queue.

The second thread costs its client about 4 µs of CPU: 12.4 µs for a task of one call, against 8.2 µs (medians of three alternating rounds of 50,000).

A retry does not outlive its process's lease. Its ID names that incarnation, and others rightly take an interrupt for done once that is fenced, so
going on would lose cancels.

## The test session

Copying needs woven classes, and a class that has loaded cannot be given a field. So there is no faithful session without the agent. With it, the session
is the warm-up's in-memory node, and a proxy between woven code and the runtime fails the chosen call; a cluster's call path has nothing added.

Undoing runs after the error is thrown, as on a cluster, and the first tests raced with it: the next call queued for the monitor and was failed with an
object that had transient fields, and `advanceTimers` took a failed thread for alive. Both now wait for the undoing.
