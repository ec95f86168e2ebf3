# Ranking code that computes

## The problem

Methods that compute held up every short call on their node, though they shared no lock. Their carriers ranked with the leader and the log's thread, and a short call that had only lost its core queued behind them.

## The decision

[Scheduling](../docs/internals/scheduling.md#batches) has the rule: a queue of its own for threads that have used up three slices, and a low rank in the kernel for the carriers that serve it or are stuck in such code.

| option | why, or why not |
| --- | --- |
| Lower a carrier for one stretch | Only root can raise it again. So there are two kinds of carrier |
| Lower a lone one too | A large save or a class's loading is stuck in the same way, and takes little from the others. Reasoned |
| Leave the low carrier at each taking of the loop's lock | It would cover a solver's own calls too. But some steps must not leave their carrier, and every call would pay for the test. So it is left only at the method's end |

## Measured

Four nodes on eight cores do 1,000 plans of six hops and 50 interrupts a second. Beside them, 64 callers ask for solves of 50,000,000 steps. The yardstick is the same solves in a process of their own, at the lowest priority.
Each row is one run of 20 s on a busy guest. The third shared its cores with a build.

| plans' p99, ms | yardstick | loops that poll | one tight loop | late interrupts | tight solves a second |
| --- | --- | --- | --- | --- | --- |
| before | 17 | 233 | 5,610 | 0 | 95 |
| the low rank and the queue | 27 | 109 | 822 | 11 | 57 |
| and leaving the low carrier at the method's end, with a quicker watchdog | 30 | 176 | 377 | 0 | 36 |
| the same again | 20 | 93 | 253 | 0 | 88 |

The last two changes were not timed apart. **The goal of three times the yardstick is missed,** by 1.6 and 4.2 times.

## What may be left

Neither of these has been measured.

- **Each solve begins on the leader,** and holds the loop until the watchdog has seen it use a slice and 1.5 ms of CPU more. That is 22 times a second on each node. A method whose last call ended on a low carrier could begin on a helper.
- **The kernel here shares cores by session first,** and each node has its own. So a rank counts only within a node, and a leader still competes with three other nodes' solvers. The yardstick has one such rival.
