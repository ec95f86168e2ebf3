# A barrier that does not wait for sleeping threads

**Problem.** On 5 nodes and 6 cores, one kill among 30,000 threads that wait 7 calls deep stopped service for 3 s, and among 60,000 for 6 s. Among 120,000 the
cluster had not recovered after 180 s, and had evicted about 30 healthy members. A thread dies if any of its frames was on the lost node, which was 79% of them.

Four things fed each other:

- Each dead segment got a Java thread, only to throw through frames that had no handler. The barrier waited for all of that, and for a question and an answer about each.
- Threads that waited for those answers were listed as stuck after 2 s. Every member read the lists again at each death of a listed thread.
- An origin that was slow to renew its blanket had every covered segment held back, which gave each a Java thread for good.
- Each notice carried its reason as text, on the lane of the living threads' calls.

## What was tried

One kill among 240,000 such threads beside 1,000 plans a second, on 8 cores of a guest whose other cores were full. One run each, with a profiler on two processes.

| change, each on top of the last | service is back after | what the profile then showed |
| --- | --- | --- |
| none, with only 60,000 threads | 4 s | |
| a *dormant* segment has stopped at its death, and its frames leave later, 64 at a time | not in 10 s; nobody evicted | a fifth of a node went on polling those that awaited answers |
| reviews follow events; the reason is sent once; the dead thread's record hangs on its `Death` | not in 8 s | a node needed 3.8 s only to find and declare its dead |
| calls say whether the parts further out are *quiet*, so nobody need ask them; the barrier waits only for a search of the segments that can run | 1 s | the origins are the last to finish |

**The wrong guess** was that cheap steps would do. We reckoned 0.3 µs to look at a segment and 2 µs to declare it dead. The profile had about 5 µs for the second alone, and
some 15 µs a segment in all, nearly all of it in the first loads of objects that nothing had touched for seconds. No barrier that visits 200,000 segments can end in a second, so it must not visit them.

| option | verdict |
| --- | --- |
| Ask about many threads in one message | Not built. The asker must still find them, and the other member look each up |
| Each live caller with a handler asks down its chain after every eviction | Not built. Healthy threads would pay for each fault, at any size |
| One bit in the call chain: nothing further out would run if the thread died | Built. It costs a call a look at its own frames, and no byte |
| Take dormant frames down under the lock, with no Java thread | Not built. It would be a second copy of all that ends a call. On a reused thread it takes about 10 µs a segment, and nobody waits for it |

A dormant segment that the sweep has not reached is still alive. It can wake in only two ways, by a head that arrives or by the end of its wait, and both look at the view first.
The same two places look at its voucher, so a blanket that lapses does nothing to it.

## Measured

On a guest whose other cores were busy, with frames that leave with their calls. That makes most of these waiters one segment each, so only a fifth of them die.

| case | runs | result |
| --- | --- | --- |
| one kill among 240,000 waiters; 5 nodes on 6 cores, 1,000 plans a second | 2 | no second under 900 plans; the last of 47,000 errors after 2.6 and 1.5 s; nobody else evicted |
| the same among 120,000 whose six outer frames each have a `finally`; 8 cores | 2 | **service is back after 11 and 12 s**, and the last errors take as long; nobody else evicted. A third run, on starved cores, had not recovered after 11 s |
| a node falls silent under `peak` at 4,000 a second; 5 nodes on 6 cores | 2 | the slowest error took 3.9 and 4.3 s. Before, most took over 5 s |
| 100,000 of 1,000,000 waiters are cancelled from six clients; 8 cores | 1 | done in 4.2 s. Other plans' p99 was 417 ms in the first half second, then 253, then at most 121; it was 36 before |
| a roll of 5 nodes under 30,000 waiters, on 2 cores | 1 | nobody evicted, and every plan booked |
| 36 nodes with TLS on 3 cores; half are frozen for 7 s, twice | 1 | ready again after 13 and 5 s, with 4 and 0 new connections of 630. Only the frozen were evicted, but for one node during the cold start |

With a silent node among those 120,000 with handlers, and a seventh of a core for each client, one client was evicted because its loop was stuck for 3 s.

## Measured again, with the lobby and calls that need no thread

The build was b10f86dc, but for the runs marked *earlier*. A *crowded* run shared its cores with the test suite.

| case | runs | result |
| --- | --- | --- |
| one kill among 240,000 waiters; 8 cores | 3 | an outage of at most 1 s, and nobody else evicted. The last of 47,000 errors came after 1.3 and 1.6 s, and after 6.0 in an earlier, crowded run |
| the same among 120,000 with a `finally` in six frames | 2 | **service is back after 7.1 s,** and after 8.7 in an earlier run with a profiler. The last errors take 6.0 and 7.2 s |
| one kill among 180,000 waiters of one origin | 1 | 35,448 errors in 1.5 s |
| 100,000 of 1,000,000 are cancelled, three times in a row | 3 | nobody evicted. Other plans' p99 in the worst half second was **268 to 328 ms** the first time, 68 to 88 the second and 63 to 73 the third. So that is mostly cold code |
| a node falls silent under `peak` at 4,000 a second; 5 nodes on 6 cores | 4 | no late error. The slowest took 3.8 s, and 4.6 to 4.9 in three earlier, crowded runs, each of which had one interrupt of up to 221 ms |
| a roll of 5 nodes under 30,000 waiters, on 2 cores | 3 | 77 s each, no healthy member evicted, and every plan booked. Each time 67 needed a retry |

The profile of the case with handlers is still flat. To wait only for threads that held a monitor on the lost node would not do: a head that was lost there may have taken one since its last report.

## One slow machine among 100

On 400 nodes, one machine with a hot key and no idle time fell seconds behind. Origins gave its calls up, and its nodes listed up to 3,465 threads each as stuck, with no fence open. The lists cost the leader 13 to 26 MB/s.
A call that had not begun counted as running, and got a new Java thread at the back of the queue that it was late in. Now it has stopped at its death, a dead thread that has begun goes first, and
nothing is listed for being slow unless a barrier waits for it. That has not been run at that size again. The rehearsal had also gone on there for over three minutes, and now ends after 30 s.

## What is left

- A frame whose call lies in a `try` is not dormant, and the frames further in must ask it. Those threads take the old way, in slices, and the barrier waits for them: about 80 µs a segment, with a flat profile. It need wait only for those that may hold a monitor on the lost node, but cannot yet tell.
- An origin spends about 45 µs on each error, mostly in waking a parked stack that has to be deoptimised. So tens of thousands of errors on one origin take longer than 5 s.
- Nothing holds back the calls to one overloaded node, but they now wait in [its lobby](overload.md).
- Twice a start or a `weft prepare` has hung for minutes on a starved machine. That was probably [a class load](bugs/class-load-behind-a-queued-thread.md). The warm-up is now given up after 60 s, and logs all stacks.

## Mass cancels

Interrupted threads went first for 20 ms of every 25, however many there were, and a sender searched for each cancel that had no answer after 30 ms. A node took up to
20,000 interrupts from one socket in one turn. Now 512 cancels are under way at a time, or 96 once they are late. With 512 throughout, other plans took 200 ms for 1.5 s of the run above. And threads whose interrupt is late already share the carrier equally with the rest.
