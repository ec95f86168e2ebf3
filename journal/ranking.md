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

The last two changes were not timed apart. That missed the goal of three times the yardstick by 1.6 and 4.2 times.

## Beginning elsewhere

Each solve still began on the leader, and held the loop until the watchdog had found it. Each tight one then took a carrier of its own. Now a method's last calls say where its next begins, and a computer is replaced only after a second.
The two changes were not timed apart. That each pause of the JVM had waited for all those carriers is a guess.

These ran on **three** cores, so they cannot be held against the rows above, and the old build was not run there. Each row is one run.

| plans' p99, ms | yardstick | loops that poll | one tight loop | tight solves a second, and the yardstick's |
| --- | --- | --- | --- | --- |
| the same load, for 20 s | 24 | 50 | 50 | 26, 26 |
| 400 plans a second and 32 solvers, for 8 s on colder nodes | 34 | 62 | 49 | 29, 20 |
| that, with `SCHED_IDLE` for the low carriers | 56 | 69 | 73 | 27, 20 |

## As many computers as cores

On eight cores the goal was missed again, which three had hidden. Each of the four nodes ran eight computers, so 32 shared the cores. The JVMs' logs showed pauses of up to 230 ms, presumably since each waits until every computer has had a core.
The kernel also shares cores by session first, and there a low rank counts for little. In a small C program, four sessions passed a message round on two cores beside low threads that spin.
With two of those a round took 0.4 ms, and with four or eight mostly 6 to 26 ms. Shorter or longer slices for them (`sched_setattr`) and `SCHED_IDLE` did not cure that.

So `ComputerLimit` goes by the CPU time that a process's computers get. It needs to know nothing of the machine's other processes, and sends nothing. Each row is of four runs, with other clusters on the guest's other cores.
The host was busier in the second row's, which raised its yardstick.

| plans' p99, ms | yardstick | loops that poll | one tight loop | tight solves a second, and the yardstick's | a run's longest pause under solves |
| --- | --- | --- | --- | --- | --- |
| a computer for each core | 14 to 17 | 44 to 55 | 121 to 184 | 55 to 68; 84 | 133 to 233 ms |
| as many as the cores that they get | 18 to 35 | 18 to 23 | 34 to 51 | 74 to 83; 78 to 85 | under 27 ms |

Beside programs that never give way, computers get under 0.8 of a core however few they are. So a quarter of them always stay, and such a node may solve more slowly than before. That was not measured.
Growing by half at each step swung between 20 and 28 computers on 16 cores, in `ComputerLimitTest`'s model, so it grows by a quarter and only from 0.9 of a core on. Why tight loops still cost twice what polling ones do is not known.

## Also

**Wrong guess:** that `SCHED_IDLE` would help across nodes, since the kernel shares cores by session first and each node has its own. It raised the median from 12 to 26 ms.

**Found on the way:** `RankingTest` hung in three of six JVMs that repeated it. The watchdog opened a file in `/proc`, which takes the monitor of the JDK's cleaner. A virtual thread was next in line there, and only the watchdog could have given it a carrier.
Another thread now reads for it, and 96 repeats had no hang.
