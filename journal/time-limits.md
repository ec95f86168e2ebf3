# Keeping the time limits on cold, busy nodes

Figures are single runs of `weft check --root --nodes 8 --rate 2000 --live 5000` on 12 vCPUs of a busy machine.

## Interrupts

The slowest took 1.2 s, at the first mass death. The guess was that killing thousands of threads blocked the loop. A probe
thread showed otherwise: the loop turned every 10 to 200 ms, but ran one thread a turn, and an interrupted head queued
behind 100 to 160 holders of contended locks. Helpers served only the ordinary queue. A queue of their own brought the
slowest interrupt at that death to 0.33 s.

What remains is a shortage of cores. In those seconds the compiler threads took about half of all CPU time.

## Failure errors

**Problem.** Each wait has its own limit: 3 s to find an owner, 4 s for a save, none for a cold node's queue. After a power cut they
added up to 7.5 s. A caller cannot put one limit on every call, since only the head knows whether it waits for the application.

### Timing calls only after a sign of trouble

The first design taxed no ordinary call. A caller timed its calls for some seconds after any sign of a fault, and the head lifted the
limit on evidence that application code ran. Callers also watched their callees' silence, and told origins of their doubts. It took
four classes and four messages, and each gap that the simulation or an outside check found added a case:

| gap | how it showed | what it taught |
| --- | --- | --- |
| A call that left before the first sign was not timed, and each brief thaw restarted its callee's silence | 31 of 10,000 seeds with repeated pauses | time must run from the call's start |
| A callee lifted its caller's deadline when it called on, and then froze | errors after 5.2 to 5.9 s | the origin must keep the time |
| A node froze, its caller was killed 1.9 s later, and the controllers could not evict | 5.7 s; 18 of 300 seeds of `chain_lost_in_turn` | the origin must know the chain |
| Waits for a lease, a loan or a call's last saves gave no sign; under packet loss, five steps in two seconds passed for a loop | 6 of 100,000 seeds | evidence must be of progress, not of trouble |
| A member without a lease waited only 2 s for its callees | healthy calls failed in 8 of 12 seeds of `short_lapse` | a lapse is no death |
| Overload gives the same signs, and was no excuse within 10 s of an eviction | 226 plans failed as held up on 400 nodes with no fault | load must always excuse |
| Threads behind one lock each waited 3 s in turn for a shard | 9.4 s with two nodes out | the wait must count from the fault |

Above 32 members it also had to do without its broadcasts and close probing, so small clusters did not test what large ones ran.

### Heartbeats to the origin

| option | verdict |
| --- | --- |
| The origin sends a probe down each old call's chain once a second | One rule covers everything, but at `peak` it is 240,000 messages a second |
| The head reports once when it parks, and takes that back when it moves | Two packets for most plans, and state that can go stale |
| Each member reports all its heads to each origin once a second | Built. It keeps no state between reports. With 400 nodes and two clients it is at most 800 messages a second |

The trackers of interrupts get reports too, but at other nodes and only once for each place, so the two could not be shared.

What each rule gains, by taking it out: without the origin's watch on the chain, 18 of 200 seeds of `chain_lost_in_turn` are late.
Without the rule for long outages, all 100 seeds of `two_out` are. With both, none was in 600 and 200. In a profile of 8 nodes with
9,000 live threads, heartbeats were about 1.5% of the samples. They cost in proportion to the parked threads, even when nothing moves.

One wrong guess was to stop watching a chain's members 2 s after a heartbeat last named them. The head may by then be waiting for
the very member that is lost, and goes unreported for up to 4 s. 2 of 5,000 random seeds were late.

A second was to stop watching a member once it was evicted, since its neighbours in the chain then tell the origin. In 1 of 100,000 seeds the only
neighbour kept freezing, and had reported the head in between. `middle_lost_behind_blips` was late in 39 of 40 seeds, and now in none of 100. An evicted member
now counts as silent like any other. Failing the call at the eviction would be wrong, since the head may have left that member. The same script shows
that a first report can come later than 1.5 s, so a member's silence now counts from the report before.

Another was to let load excuse every call. On three cores, power cuts a few seconds apart gave errors after 5.0 and 6.7 s: the cold nodes
had said that they were busy, and no controller was left to evict them. So load no longer excuses a call that has waited to join (7.9 s in the next run) or for a shard that
is out, or whose origin has lost its lease.

That did not cure it. With both rules, `weft check --nodes 4 --clients 2 --rate 100 --live 50 --seconds 100 --faults power-cut,machine
--seed 11049711` on three cores still had 11 of 1,374 errors late, the slowest 7.9 s after its call began. We guessed that load had
excused these calls until the next power cut. **That was wrong.** In another run with 4 late, each failed exactly 4 s after a heartbeat. A log of the
stacks of all reported probes then showed 42, all on busy nodes, and all parked in the runtime but runnable. Their wait for a shard or a save had ended, and
the cold node had not yet run them. The mark that said "waits for the cluster" had lapsed, so they passed for threads that wait for another's
constructor. Now a thread that awaits its turn shows load, and no progress.

Three more changes came with it.

- **Load gains a call no time.** It used to stop the origin's clock, so a call still had its 4 s when the load, or the cluster, was gone. Now it
  only spares an overdue call while it lasts. That also leaves one clock where there were two.
- **Load excuses only while the controllers can evict.** A controller that has called a member silent for 0.5 s without an eviction says so in its
  grants, which costs no message. Without that rule `busy_without_evictions` fails. We weighed an excuse for each thread, by a probe down its chain
  after 2 s, but on an overloaded cluster that is 120,000 more messages a second.
- **Heads are reported sooner after a lengthy failover.** With eleven JVMs on two cores a barrier took 3 s. Two threads then got through and parked,
  but failed before the next heartbeat could name them.

With all of these, the same check had no late error in 1,447, and the slowest took 4.1 s. That is one run, and one of two runs without them had none either.

**What cannot be told apart.** One-way delays cannot be measured without a common clock. So a few slow hops look the same whether
packets are lost or a core is full, and only the members' own ticks can tell. We chose to spare threads: while any member with an origin's
threads is busy, that origin's errors depend on evictions. In a large cluster near its limit that is most of the
time. On idle members, a chain whose every hop takes over 100 ms, or a loop whose every save takes over 0.5 s, fails as held up.

### Waits that added up

With two nodes lost, an outside check saw errors after 6.9 s: 3 s to the eviction, a lock's queue, and a new search of 3 s for the shard.

| option | verdict |
| --- | --- |
| Each thread carries one deadline from the fault | Not built. A thread in a lock's queue has met no fault, and no member knows when a silent node was lost. The rules below remove the waits instead. |
| Halve the leases | Tried on 0.4.0. Six errors were still late, and a pause of 2 s evicted two nodes. |
| A caller gives the error when its socket closes | Not built. The frames behind the lost node hear only from the view, so the error would still wait for their [voucher](vouching.md). |
| **The controllers evict a member whose port is closed, and the barrier waits out its lease** | Built. It takes 0.3 s instead of 3. They leave it to a witness on that host if there is one, since a proof frees the locks at once too. |
| Every call fails at once on a shard without a quorum | Not built. A call that holds nothing delays nobody, may be served by a node that comes back, and would make a retry loop spin. |
| **Only a monitor's holder does** | Built. |
| **A long queue fails once eight holders have died in a second** | Built. One dead holder says little of the others, and a short queue is soon through. |

With those three, the check of two faults at once was **worse**: 19 errors were late, the slowest at 8.8 s. We had guessed that only the shards without a quorum stall.
But every shard of the lost nodes stays closed until all their logs can be read. With those counted too, none of 10,612 cases was late, and the slowest behind a lock took 4.2 s. Each figure is one run on 8 cores.

Two late seeds had other causes. In one, a link held a heartbeat back for 0.44 s, while its sender lost power. So a heartbeat now counts from when it left.
That exposed the other: heartbeats that an origin read just after its own pause, before its first tick, were dated a whole pause ahead.

Seeds 684 and 1212 were the check's. It timed an error from a pause of under 50 ms, though the node died seconds later.

### No slack for a cut-off origin

Seed 52 of `transfers` had an error 5.03 s after an origin was cut off. Its voucher ran for 4.5 s from when the next renewal was due, which can be 0.5 s after the cut. It now runs for 0.2 s less.

### An interrupt behind a stalled log

A save turns to another log after 250 ms, which is too late for an interrupt that waits for it. Such a save now tries three other logs, 40 ms apart. Doing that for all saves would double the logs' load just when they are slow.

## A node that hardly runs

A node that is frozen for 0.92 s of each second keeps its lease, and held a cluster to a fifth or a half of its rate.

| option | verdict |
| --- | --- |
| The controllers evict a member whose renewals keep coming late | Not built. It fails all its threads, and the process joins again at once, so it needs a ban as well |
| Peers compare how long each node takes to answer | Not built. Load makes some node the slowest, so it needs a margin that nobody can name |
| **The node times its own loop, and tells the map** | Built (`StallWatch`). It is one more condition beside a failed disk. Its shards are handed over, no thread fails, and it stays a backup |

Five nodes ran 1,500 plans a second on 6 cores of a busy machine, and one was frozen so for 30 s. In one run its shards moved, and the last 15 s served 2,487 a second, backlog included.
In another it lost its lease first, and they served 1,590. **Errors were still late** while it had its shards: 760 of 2,499, and 193 of 4,015. We did not trace those.

Only gaps of over 0.5 s count, so load alone moves nothing. For the same reason a node that shares its core with fifteen spinners is not found: its loop turns many times a second.
Nor is one whose shards are only read, since the watch runs while the log has work.

### Evicting it after all

On 8 idle cores 1,245 of 4,354 errors were late, at up to 21 s. Each step of a hand-over waits for the node's next 80 ms, and objects in use stay there on loan.
So for 20 s threads queued for a lock, which is progress, and then failed at the node. No deadline can mend that, short of failing every thread in a queue.

So the first option was right, and both objections to it were wrong. Its threads fail anyway, and the node's own report is the ban. The leader now evicts a node that says it stalls, 0.3 s later,
if no other says so and every shard can save without it. The watch needs 2.5 s of gaps instead of 3.5, so that the failover ends within 5 s of the first.

| one run each | errors | late | slowest | plans a second in the first 15 s, of 1,500 |
| --- | --- | --- | --- | --- |
| hand-over | 4,354 | 1,245 | 21.0 s | 512 |
| eviction | 1,584 | 0 | 3.8 s | 1,394 |

The price is that three pauses of 0.9 s in a row now fail the node's threads.

## The last late seeds

Nine of 40,000 seeds had a call that was neither over nor failed after 5 s. We traced seven, with a log of each report at the origin.

| seeds | cause | change |
| --- | --- | --- |
| 4 | One wait at a drain's gate, of 70 to 590 ms, gave the call 4 s anew. A node that kept freezing then used them up. | A wait of under 0.5 s counts as any short wait does. A pace counts only after the call's first 1.25 s. |
| 1 | The thread waited 0.6 s for its own member's lease, just before the call. | That wait counts towards the call. |
| 2 | Lost packets made three steps slow, which passed for a slow link. | None. All steps were slow in one of them, so their times cannot tell. It needs the kernel's count of retransmissions, which nothing reads yet. |

Afterwards 1 of 40,057 seeds failed so, and in a run before the next section's changes 1 of 21,476.

## After a cut of all power

`weft check --root --nodes 5 --rate 1000 --live 2500 --seconds 70 --faults power-cut` makes nine cuts. Each row is one run on 8 idle cores.

| | late errors | slowest, s | failed against PROGRESS |
| --- | --- | --- | --- |
| before | 18 | 5.2 | 2 |
| a head with little left of its voucher is reported at the next tick | 203 | 5.2 | 2 |
| and a failed starter's wait to join counts | 0 | 4.9 | 0 |

All the late ones were waiters. We guessed that they had parked just before their deadline, and that the next scan came too late. **That was wrong.** The gap exists, so its fix stays, but these were not seen parked until after their errors.

Their errors all came 4.3 s after the client had joined again, whenever they had begun. The check starts its waiters from long-lived threads. Such a thread had failed in the cut, and waited for the join to get a new ID, just before `Weft.start` read the clock.
Plans are started from new threads, whose wait counted.

The failures against PROGRESS are of calls that began after the join, and took over 4 s on the cold nodes. Nothing here mends that, so the last row's 0 is probably chance.

## One deadline from the fault

The [hardest check](checking-stored-data.md) had 26,821 late errors. **Over 21,000 of them were the check's own mistake, so that drop is no gain of the product's.** `lag-then-old-disk` was logged as one fault
of all nodes, from 1.5 to 3 s before any was killed. Each node's fault now begins when it stops. A second reader found that as strict: no excuse lasts longer, and no rule on data reads the start.

For the rest we put each call's age, its wait for room and the origin's state into its error.

| cause | change |
| --- | --- |
| Calls that wait 3 s for a shard fill the window. A start then waited 2 s for room, and 3 s for the shard | In a long outage the 4 s run from when the start was asked for |
| A node that had just joined began the outage's clock anew | The origin times the outage too |
| An outage was long 4 s after a view showed it, which is 4.8 s after the fault | It is after 3.3 s |
| A call had queued for a lock and waited for a shard, and was getting on slowly on cold nodes. Load did not excuse it, so it failed 4 s after its last report | Load excuses it. Such an error is always late, and the call would have ended |
| A call stood for 3 s in a cold node's ready queue, was redirected, and failed as if it had searched that long | A gap between two looks counts for at most 0.5 s |
| Three nodes were lost under a backlog of 30 s. Queues of eight nested monitors drained one death at a time, too slowly for the rule of eight in a second | Threads behind a dead holder count as waiting for a shard that lacks its quorum (`StalledQueues`) |

Each row is one run of that command with the mended check. It had 8 cores to itself, but the machine's others were busy, and the plans that returned show how much that varied. So the rows cannot rank the changes.

| code | plans returned | late errors | of them after `lost-tail` | late interrupts | PROGRESS |
| --- | --- | --- | --- | --- | --- |
| unchanged | 51,690 | 75 | 60 | 4 | 0 |
| the first four changes | 38,193 | 378 | about 320 | 28 | 9 |
| and the fifth | 37,997 | 1,169 | 1,156 | 46 | 3 |
| and the sixth, for any long outage | 36,369 | 3,288 | 0 | 134 | 47 |
| all six, as kept (15c72563) | 55,746 | 1, at 5.2 s | 0 | 21 | 1 |

In the fourth run all but 51 followed the first kill, 3 s into the load. Interrupts were late before it, and its barrier took 7.5 s. Failing whole queues can only add to such a load,
so the rule now needs a shard without a quorum. In the last, 20 of the late interrupts came in the first 9 s of load, at up to 299 ms. **So the check still fails.**

The outside check, once each: `partitions` and `majority` had no violation before these changes. With them `overlap`, `cold` and `killall` had no late error, but 5, 11 and 4 late interrupts.
All but one were of moving heads near a fault, as when they [wait for a failover](interrupts.md#ending-a-wait-for-a-failover).

Two guesses were wrong. Counting the wait for room in short outages too failed waiters that had just parked on a starved node, which gave the second row's 9.
And we suspected that waking every stalled thread at each tick kept the cold nodes busy. In a profile of power cuts that was about 1% of the CPU. The compilers took 38%, and starting processes 11%.

### More late seeds

With the first four changes, 5 of 40,691 seeds had a late error.

| seeds | cause | change |
| --- | --- | --- |
| 2 | A link held a heartbeat back for over 2 s while its sender was lost, and it counted as 0.8 s old | The controllers' clocks also give a least age, which counts in full. The greatest age cannot: it grows without bound for a clock that is not heard |
| 2 | A call queued at an exposed object whose disk had stalled. Each save ahead of it waited 0.3 s before it tried another node | A node that has a stalled log and no ready one asks another at once |
| 1 | A wait at a drain's gate counted as a pace, and the next callee kept freezing | None. A drain must fail nobody |

Afterwards 6 of 91,430 were late, which is no better than the 1 in 20,000 to 40,000 of earlier sweeps. We did not trace those. Three have a drain, and two of them also a node that keeps freezing.
A gate could gain a call only the time that it took, if the origin were told how long that was.

## A complaint from the past

Simulation seed 50850 evicted a healthy node 5 s after the last fault had healed, on complaints that had only just arrived.
A complaint now counts only when it is
repeated, as a true one is every 250 ms and one that TCP has held back is not.

## A convoy, and one thread a turn

The calls of 10 s had a cause of their own. Loading an object looked its type up with `computeIfAbsent`, which can take a
JVM monitor even for a hit. Each virtual thread that blocked there needed a trip through a long ready queue to go on.

Withholding helpers when cores are short then showed that a cold loop's turn uses up its whole batch, so that one ready
thread ran for each turn. On two cores the queues passed 4 s. The calls that failed their deadline raised the fence, which
counted as trouble, so the failures fed themselves. Timing now ends 10 s after the last real sign of a fault.
