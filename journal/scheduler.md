# One carrier, and helpers only when the application needs them

## Problem

A hop costs a few microseconds in the runtime and far more in the kernel, so it is cheap only in a batch: one poll, one
write for each peer, one log flush. That asks for a single thread. But application code may spin, call a native solver or
sleep in a class initialiser, and none of that may delay a lease or an interrupt. A node with more cores must use them.

## Decision

- One carrier, the leader, alternates between sockets and ready threads, in batches of at most 1 ms.
- The leader serves the sockets itself, between threads. Leadership moves only while a thread runs, so two carriers never do so
  at once. A virtual thread once did this, so that Netty's channels saw one owner (`links.md`).
- A thread that uses up its slice goes to a second queue that only helper carriers serve. The kernel shares the cores
  between leader and helpers, so there is no fairness rule to tune.
- Helpers also take ready threads while the mean stretch is over 60 µs. Each stretch counts for at most 500 µs, so a
  carrier that loses its core now and then does not look busy.
- A carrier is replaced only if it is blocked, or has used 1.5 ms of CPU since it was asked to yield. The state comes
  from `/proc`, since Java's thread states do not tell waiting for a class from waiting for a core.
- After 40 stuck carriers the leader serves only sockets and timers. If that lasts 2 s with threads waiting, more are
  allowed, because an initialiser may be waiting for a thread in the queue. Only then can a node pass 100 OS threads.

Considered and not built: a platform thread for I/O beside the carrier (a wake-up each way for every batch), and the
leader taking turns between both queues (a spinner's whole slice in front of every poll).

## Measured

A scratch benchmark on a busy shared AMD EPYC guest, JDK 25.0.3, one run each.

| load | cores | result |
| --- | --- | --- |
| 1,000 messages in flight between two loops, a new thread for each | 4 | 0.7 µs of CPU a message, one carrier a loop |
| 64 threads of 20 µs each, renewed as they end | 4 | one carrier |
| the same, 200 µs each | 4 | 3.9 cores of useful work |
| 200 spinners: start and join a new thread | 1 | median 0.11 ms, worst 5.5 ms |
| 200 spinners: interrupt and join one | 1 | median 0.07 ms, worst 8.2 ms |

## What did not work

A spinner is known only once it has used a slice, so a burst of new ones holds up the ready queue: 200 took 1.1 s to
start on one core, and 0.25 s on four. Halving the watchdog's tick during a burst changed little (1.0 s and 0.27 s).
Sockets and timers are served between them.

On a node with little to do, the watchdog's look every 8 ms was a fifth as many wake-ups as the messages made. It now looks every
40 ms until it has caught a thread, so the first spinner or blocked thread after a calm spell keeps the leader for up to that long.

Pacing the batches of nodes that get only a few hundred messages a second was tried, so that each wake-up would serve several. 20 nodes at
150 plans a second, three clusters on the same 6 cores, one run:

| longest gap | carriers' cores | p50, ms |
| --- | --- | --- |
| none | 0.88 | 91 |
| 4 ms | 0.81 | 124 |
| 10 ms | 0.73 | 208 |

A plan waits for the gap at each of about 16 hops, which is too dear for a tenth of the CPU. Only busy loops are paced.

## Found in the JDK's source

- A virtual thread inherits its maker's scheduler. Threads that application code or the JDK start are passed on to the
  JDK's scheduler, or they would stop with the loop.
- A yielding thread is submitted again before its carrier has returned from it. `Task` defers that, so that a gate's
  calls never overlap.

## Interrupted threads share time by sender

A turn ran at most 64 interrupted threads, from one queue. Cancelling 30,000 waiters therefore delayed another client's interrupts by up to 451 ms, while ordinary calls took 31 ms.

Taking the count away was enough in one run, but a stranger would still wait behind a whole backlog. So each sending member has a line, and the one with the least time goes next.
On 8 cores, none of 55 strangers' interrupts was then late, and the slowest took 106 ms. Of the 90,000 cancelled waiters 12,230 were, all in the first of three rounds, at up to 549 ms.
On 3 cores, 5 of 361 strangers' were late, and ordinary calls were as slow. Threads of one process share a line, so a mass cancel still delays that process's other interrupts.
