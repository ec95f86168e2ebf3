# Fencing without a cluster-wide wait for each thread

**Problem.** 400 nodes ran on 100 machines of two cores, at 4,000 plans a second. One machine's power cut and another's pause
failed 53,000 plans, delayed errors by up to 31 s, made 189 epochs and evicted two healthy nodes. Three rules fed each other:

- Every death was listed by the controllers, even one that no eviction caused, and raised a fence that every member had to report.
- Only the newest fence could become stable, so each new one restarted the barrier that the lost shards waited for.
- A member could report only once its peers had answered for its dead threads. So the barrier needed a time limit, and had to guess
  whom to evict. Each such eviction killed thousands of threads, whose unwinding and retries slowed the next member.

## Options

| option | verdict |
| --- | --- |
| Longer limits, and members naming the peers that they wait for | The earlier design; see [scale](scale.md#after-the-third-round). It chose better victims, but a busy member was still evicted |
| Refuse a renewal to a member that has not reported, and end the barrier one lease later | Not built. A member that is passed over comes back with loans and stuck threads that the view never showed, so it would have to give up its incarnation. That is eviction for being busy again |
| Make the report end in time whatever other members do | Built. A member that can renew can report, so the ordinary lease already bounds the barrier |
| Count a thread that is parked in the runtime as stopped, since its handlers are skipped | Not built. Library code such as `FutureTask` can swallow the error, and the application's next statements then run |
| The origin asks each member of the chain | Not built. Its question can overtake a call that is in flight, which needs timed tombstones, and all the work falls on the client |
| An echo down the chain, behind the calls on the same links | Built. We had once feared a case for each member that dies during it. There is one: the barrier answers for whatever is behind an evicted member |

The echo orders members as the call chain first names them. A first sketch let a member answer the first one that asked only after
its own callees had. Two members that find the death at once, with a callback between them, then wait for each other for ever.

A first sketch of the barrier let an earlier fence end once a second lost member's lease was over. That member may have had an object
of the first one's shard on loan, whose holder runs on elsewhere until the second eviction. So an unreported member joins the two fences.
Both faults were found on paper. `TerminationEchoModelTest` was written with the echo, before the runtime used it, and at first found nothing in 100,000
orders. Seed 423,694 of a million then showed a real fault, which 50,000 seeds of the simulation had not. A member forgot a dead thread once
its callees had answered, but a chain of two callbacks could still come back to it and run. It now waits for the origin's answer.
The model leaves out loans and stuck threads, which the simulation has.

## Monitors that were on the lost node

Such a monitor is given out after the barrier. At first that covered only the frames inside it, so frames further out could still be
in their handlers. Then the lost node's caller held its report back for them, but for 2 s at most, and not if the thread had died earlier of
another cause. So a timer could let a new holder in. The simulation did not see it, since it judged only the frames inside the monitor.

The difficulty is that nobody alive knows which monitors the call took: it may have gone on to other objects of the lost node, or of a
second lost node.

| option | verdict |
| --- | --- |
| Hold the report back without a limit | One stuck handler would stop every later failover, and every dead thread's locks |
| List only the monitor of the object that was called | It misses a nested call on the same node |
| Tell the caller of each further monitor, and wait for its answer | A round trip for one hop in eight on 8 nodes, and it still misses two nodes lost together |
| The same, but only before the hold can be seen from outside | A round trip for each log line under a monitor |
| Skip the outer handlers | Callers must get their error, and library code can swallow it |
| Let the stuck member give up its lease | It fails all that member's threads, and the handler still runs |
| List the thread, and keep the lost shards closed while it is listed | Built first. It costs nothing until a handler is stuck. But then all the lost node's objects failed their callers: 2 of 100,000 seeds had a thread fail long after every fault |
| Free the monitors that were taken further in than the stuck frame | Not built. P1 would hold, and Java too releases them before an outer handler runs. But P7 keeps a lock until no part of its thread can run |
| Keep only the lost shards' locks, and serve their objects | Built. Callers wait as for any lock of a stuck thread, and none fails. A JDK lock in such an object waits too |
| And take the exact list from the head, if that has survived | Built. A dead head goes nowhere, so its call chain is complete. Its member already remembers the thread while it is listed, and the list travels in the view, so it needs no new message |

**The price** that remains is paid when a handler is stuck in library code and its thread's head was on the lost node: all that node's locks wait.
It cannot be lowered for free. The survivors see the same messages whether or not the head entered another monitor on its node just before the crash. So
either every such entry waits for another node to hear of it, or P7 must assume that it happened. A head that is stuck is the commoner
case, and costs only its own monitors: it knows them, so it answers the caller's question at once.

The model caught the first form of the question, which asked only the members before the caller: after a callback, others lie between it
and the lost one. Two more cases were found on paper, and the model fails without their rules or covers them. The eviction can come after the
death, so a member that has used later ones remembers the thread until the origin's answer. And the member that closed a shard can be lost in
turn, so its caller takes over all closed shards.

## Measured

| | before | after |
| --- | --- | --- |
| `slow_member`: 40 nodes wait for one that reads no thread's messages | it is evicted, and the barrier ends within 15 s | it stays, and each barrier ends within 4 s |
| epochs for a thread that fails without an eviction | two, shared with others in the same 500 ms | none |

On one shared machine, 24 nodes ran `peak` at 1,500 a second on 6 or 12 cores that other work also used, at load averages of 66 to 72.
Four nodes were paused together for 8 s. In three runs no other member was evicted, and the barrier ended 0.7 to 1.5 s after the last
eviction. The slowest error took 4.3 s on 12 cores, and 5.5 and 6.4 s on 6.

16 nodes on 4 cores lost four of them and the leading controller at once. The eviction came after under 3 s, no other member went, and
the slowest error took 4.4 s in one run and 6.0 s in another. 24 cold nodes on 4 cores, offered twice what they finished, failed no thread.

We guessed that the client's unwinding was too costly. In the run on 12 cores its carrier ran for 0.33 s to fail 5,400 threads, or 60 µs
each, and waited 1.1 s for a core. So nothing was changed there. That run also showed the four nodes going in four epochs over 0.2 s,
each of which restarted every member's search for the dead. A machine's silent members now go together.
