# Submissions

**The problem.** A plan that waited for hours died with the process that had started it, and so did its `Retry`. A trial of 0.6.0 put 30,000 such plans through deploys: each failed 4.4 times on average, and stopping the front end ended all.
The way out was a timer's state machine, of 39 statements against 17.

## Where a submission lives

| option | writes for three steps | why not |
| --- | --- | --- |
| A shared object with `Timers`, as the console's claims are | about 10, counted and not built: five states, and wake-up keys that are written and deleted | A join or a step would be a call, whose thread dies with that node. A started thread stays dead, so no join could outlast a fault. Each ended one would need a wake-up in the heap for a day |
| **Keys of the runtime's own, and requests that are plain messages** | 5 | chosen |
| The same, with a key for each step | 8, with the deletions | One growing value instead costs the square of the steps. A tail of 2 KB that spills into pages has neither fault |

Since no thread goes along, a request can be sent again to the next primary. So a step's result is not lost in a failover, and an attempt needs no lease but its own node's.
The first build did 27,500 submissions a second on 8 cores against a goal of 5,000, so nothing was tuned. Two later runs gave 24,400 and 16,300; why the last was slower is not known. Temporal's development server did 35 there, and 41 on 3 cores, where Weft did 9,600. Its SQLite is no store for production, and no other was tried.

## Who knows that an attempt is over

The primary could join each attempt, as timers do. But a join is answered when the thread fails, and not when it is fenced. Only the origin knows that. So the runner reports, and the primary watches only for evictions, by runner and not by thread.
Three mutants take out that wait, the barrier's, and the wait for the head's save. The simulation catches them at seeds 20, 5 and 1. The product passed 1,160 seeds with about 5,200 faults.

A first design let any node claim a waiting submission. A claim that was held up in a link could then arrive after its own withdrawal, and leave the head naming a thread that had ended. Numbered turns, which the primary gives out, close that.
Reading the code later found one more way to the same state: an accepted loss of data takes a report back. So a new primary asks each runner. No test reaches that answer.

## Smaller choices

- **An attempt stays when its shard moves.** To follow the shard would fail every waiter at each rebalancing. On a drained node it gets 0.5 s to end, and 2 s to end a step. The price is that a roll leaves its last node with no attempts.
- **A cancel is passed on by the primary,** so it arrives even if its sender dies on the next line. An interrupt is raised by its sender, which must wait for that anyway.
- **Every step is read before the task runs.** Finding an unreadable one midway would have run the code before it for an attempt that is not to count.
- **In a full memory a step waits, and a large outcome is refused.** The step's effect has happened, and waiting loses nothing. The rule for outcomes says that they become `RefusedError`.
- **Ten minutes begin the count of failures again,** where the rule only says that they do not count. Otherwise a wait of a year would add up unrelated faults.
- **Drains and outages are told from other failures by the words of the reason.** Only those reach the origin. A test of the state at the time of failure would excuse everything while any node stays drained. `FailingSubmissionsTest` holds three of the phrases; a typed cause would be better.
- **The console's claims stay.** A call that is not durable runs at most once, on its console, which is no submission. A durable call takes a claim too, so that one key cannot start a call of each kind.

## Wrong guesses

- Attempts first had a sure sixth of the heap, at 4 KB each. A task that allocates 20 KB while it waits would fill the heap within that share. It is now a thirty-second, and the rest goes by what the heap shows.
- The proof of plain classes first took `submit` for outside code, and so followed the task's `call`. No class that submitted was plain. The task is now treated as the argument of a shared call.
