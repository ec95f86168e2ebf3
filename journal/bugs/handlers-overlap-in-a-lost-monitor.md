# Dead threads ran their handlers in a lost monitor at once

The rest of find `history/01`. A model's test found it.

**How it showed.** A monitor's node was killed. The `finally` blocks of its waiters and of its holder, all inside the block, overlapped.

**Cause.** Only the owner knew who had the monitor. With the owner gone, each thread took itself for the holder. So did an ordinary thread whose owner had not answered within 200 ms.

**Fix.** `Turns`. After the barrier the view lists every thread that may still run in the monitor, so the lists can decide. A thread that has to ask is listed at once, with a mark that it yields. It goes on when no lower ID is listed and all higher ones yield. A thread whose head survived is the holder, does not yield, and goes first. An ordinary thread waits for a slow owner for as long as its own lease runs.

**Test.** `DeadHoldersTest.waitersHandlersTakeTurnsAlsoIfTheMonitorsNodeIsLost`. In the simulation, `HandlersRunAlone` with the scenarios `waiters_lose_the_monitor` and `waiters_lose_a_middle`, and the mutants `no-turns` and `no-reclaim`.

**Cost.** Such a handler waits for the barrier. Each turn that passes to another member takes an entry in the controllers' log, and the monitor is kept meanwhile. An ordinary thread's error waits for its turn, which may be after 5 s. A thread of the runtime's skips the handlers inside that monitor unless its turn comes within 200 ms of the barrier. These threads show as stuck while they wait.

**A wrong turn.** At first every turn took such an entry. A model's test (`recheck3/07`) found 500 waiters of one client failing one by one, the last after 17.8 s, with the lost node's other locks kept as long. A member now discounts its own listing as soon as the thread leaves the block (`TurnsTest`). The same script gave 3.3 s on busy cores, where 0.3.0 takes under 1 s.

**Not chosen.** The shard's next primary as the judge: it would not know of a holder that still runs and never asks.

**Limit.** If the holder's head was on the lost node too, nothing tells it from a waiter. Its handlers run alone, but perhaps not first.
