# Keeping the time limits on cold, busy nodes

Figures are single runs of `weft check --root --nodes 8 --rate 2000 --live 5000` on 12 vCPUs of a busy machine.

## Interrupts

The slowest took 1.2 s, at the first mass death. The guess was that killing thousands of threads blocked the loop. A probe
thread showed otherwise: the loop turned every 10 to 200 ms, but ran one thread a turn, and an interrupted head queued
behind 100 to 160 holders of contended locks. Helpers served only the ordinary queue. A queue of their own brought the
slowest interrupt at that death to 0.33 s.

What remains is a shortage of cores. In those seconds the compiler threads took about half of all CPU time.

## Failure errors

Each wait had its own limit: 3 s to find an owner, 4 s for a save, none for a cold node's queue. After a power cut they
added up to 7.5 s. A caller cannot put one limit on every call, since only the callee knows whether it waits for the
application. Having callees report on every long call would tax the ordinary path, so only calls that are delayed, or made
in the seconds after a fault, are timed.

The first version took any wait that was not for a save, for service or for a turn to be the application's. Calls to one
object then took up to 10.6 s and returned. It now asks for evidence that application code runs.

An independent check saw 6.8 s under short pauses. A node that thawed just as it was evicted got one more grant, so the
barrier waited a further 2.75 s, and the next pause struck the threads that were still queued.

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
