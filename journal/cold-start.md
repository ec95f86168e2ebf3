# Starting cold

## Problem

In a 30-minute `weft check`, the late interrupts that were printed all came in the first 4 s of load. On two cores, and with
four nodes on a two-core machine, the time limits broke after every start. Loading and linking classes took about 40% of a
start's CPU, and code that was first linked under the loop lock stalled a node for up to 400 ms.

## Options

Single runs on a 32-vCPU AMD EPYC guest that other work shared.

| option | result |
| --- | --- |
| The JDK's AOT cache, trained on a small cluster that loses a node | kept. A node's start went from 3.9 to 2.4 CPU-seconds, and an idle node from 148 to 128 MB |
| Rehearse timed waits too, before a member serves | kept: they were among the stalls under the loop lock |
| Load the packages of shared classes before serving | kept. The first calls used to weave them, with a dozen carriers stuck behind each |
| Appoint no new carrier for one that only waits for the loop lock | kept. Each new one waited for the same holder |
| Lower the priority of the collector's threads | kept for local clusters with under two cores for each process. On two cores a cycle took two thirds of a process's share, and nearly every late interrupt met one |

## A cold client

Interrupts were still late in the first seconds of `weft check --root --nodes 8 --rate 2000 --live 5000`, on 14 vCPUs. The
guess was cold nodes. A probe of each loop showed nodes' turns of at most 100 ms, and clients' turns of up to 460 ms. The
compilers took 45% of the cores, which left each process about one. A client's leader shared that with 14 workers of the JDK's
scheduler, and ran for a tenth of the time.

Each figure is the slowest of 300 to 2,700 interrupts in one run, with load for 4 to 15 s. Many runs were instrumented. Each row
adds to the one above.

| change | slowest interrupt, ms |
| --- | --- |
| none | 375, 491, 529, 579 |
| Threads that wait to start another stand in a queue, and do not poll. Waiters for the loop lock look for themselves every 2 ms | 195 to 337 in 7 runs |
| The application's threads are woken after the batch. Half the leader's pre-emptions had been by a thread that it had just woken | 204, 251 |
| The JDK's scheduler follows the cores that the process gets | 81 to 222 in 11 runs, median 155; 307 in a longer run |
| With a core for each process, the optimising compiler and the collector rank low from the start | 74 to 142 in 4 runs like those above; 108 to 205 in 12 more, median 149, which had faults or probes too |

| not kept | why |
| --- | --- |
| Two workers, by an option for local clusters | as good (89, 93), but a client that `weft run` starts would not have it |
| A higher priority for the carriers | no better (136, 146 with two workers), and needs root |
| Only the loop's thread looks for the lock | no gain (206, 264) |

The aim was 100 ms, and was missed. What is left has no single cause: the cores are full for the first 8 s, and the kernel
keeps a loop off them for 50 to 100 ms of a turn that needs 20. An interrupt meets up to four turns.

## Method profiles

After a kill the survivors compiled their hot code again, with 2 cores for 10 s. The trial cluster now runs a load for 10 s and loses
a node halfway, and nodes start with the profiles of one that survived. `peak` at 3,000 plans a second on 6 nodes, three clusters
side by side on a shared machine, one run. The figures are the cores that the nodes' optimising compilers took.

| | first 10 s | second 10 s | before the kill | 10 s after it |
| --- | --- | --- | --- | --- |
| no profiles | 2.06 | 1.98 | 0.34 | 1.12 |
| profiles | 2.37 | 1.10 | 0.14 | 0.64 |
| profiles, and the JDK's own limits on traps and inlining | 2.47 | 2.37 | 3.24 | 3.81 |

So those limits stay. The 58 options that kept named methods from being inlined went: in another pair, with profiles, the compiler took 0.50
cores after the kill with them and 0.61 without, and a plan cost the same. The slowest error was 0.5 s against 1.8, but like runs
without them gave 0.7 to 1.9. A prefetch instruction and two settings of the compilers' queue went too: on 6 full cores a plan cost 798 and
817 µs without them, against 825 and 804.

Preparing takes 10 s longer. Clients get no profiles, since a node's would tell them that their own paths never run. The
application's classes get none either, because the cache holds only what the JDK's own loaders load.

## Hundreds of slow nodes

At Kestrel's rate each of 400 nodes runs a given method a few times a second. Loops that never return stayed interpreted for minutes.
Side by side at 7.5 plans a second for each node, one run each, as the carrier's CPU for a wake-up:

| | against the quick compiler with the JDK's thresholds | kept |
| --- | --- | --- |
| thresholds of 60 calls and 1,000 turns of a loop | 101 µs against 110 | yes, with 2,000 turns |
| the serial collector | 105 against 110, and 60 MB less for each node | no: its pauses grow with the heap |
| more inlining in the quick compiler | 139 against 133 | no |
| the optimising compiler, after 100 s and with low thresholds | 95 against 133 | no |
| the same with profiles and the usual thresholds, after 45 s | 93 against 112, but compiling still took over three times what it saved | no |

Such a node still spent its first minute compiling, just as the load began. Now it compiles every method of the trial run while
it starts, which costs 0.5 CPU-seconds and 5 MB. On 8 nodes side by side, the compilers took 0.05 cores against 0.27 in the load's first 6 s,
and 0.012 against 0.034 after a kill. With the optimising compiler the same would cost about 6 s at every start.

The optimising compiler would win after some minutes. A machine with more nodes than cores still goes without it, since its
first minute is when such a cluster has least to spare.

## What went wrong

- The lower priority was first the default. Where processes share one scheduling group, as under systemd, it made the
  collector's pauses four times as long, since the same threads work in them.
- The first trial of a higher priority raised only the first carrier. A cold process replaces its leader often, so it measured nothing.
- JDK 25.0.3 runs a cache's classes even after their jar has changed. So `bin/launch` names the cache's folder for a checksum
  of all that went into it.

## Replayed profiles crash the JVM

A trial of the release killed a client with `SIGSEGV` in four runs of four. The quick compiler was reading a profile's list of receiver classes
(`ciReceiverTypeData::translate_receiver_data_from`), 11 s after about a hundred classes had been unloaded.

| options of that client | crashes |
| --- | --- |
| the defaults, with the cache's profiles | 4 of 4 |
| `-XX:-AOTReplayTraining` | 0 of 3 |
| `-XX:-ClassUnloading` | 0 of 2 |

We infer that a profile from the cache keeps a class that has been unloaded; we did not find that in the JVM's source. No node was seen to crash, but nodes
replayed profiles and unload classes in the same way. Keeping all classes would have kept the speed, but an application that generates classes would then fill its
memory. So no process that goes on profiling replays them, and the gains that this entry and [surviving a kill](surviving-a-kill.md) credit to profiles are given up. A
process with the quick compiler alone writes to no profile, and still uses the list of methods. Clients no longer have a cache of their own. A node's
training run still records full profiles, and only their list of methods is used.

What this gives up, at `peak` through a kill, as the cores of the nodes' optimising compilers in about 12 s around it:

| | 8 cores | 10 cores |
| --- | --- | --- |
| no replay | 1.2 to 1.5 | 1.25 to 1.5 |
| replay | 0.70, 0.76 | 0.82 |
| no replay, trap limits of 0 | 0.60 | 0.83, 0.84 |

Replay also spared late interrupts (4 and 4 against 29 and 53, but those two ran on the core that took the disk's interrupts or on a busy host).
[A quicker broadcast](interrupts.md#late-among-a-few-nodes) has since removed most of them. With it, p99 on 10 cores was 63 ms with replay and 54 to 108 without.
Trap limits of 0 cost the carriers 5 to 8% all the time, so they were not taken.

## A cold cluster at the full rate

`bench peak --rate 7700 --objects 400000 --warmup 30` begins its load 15 s after the start. On 6 cores its p50 is then 0.3 to 1 s, for 20 to 40 s.
The cores are full all that time, and the optimising compilers have 1.2 of them. Each node needs 7 to 9 s of that compiler and 3 s of the quick one. Until then its hot code counts every branch.

| tried, in single runs on a busy guest | p50 above 100 ms for, s |
| --- | --- |
| the defaults | 35 |
| no [rehearsal](rehearsal.md), in three runs | 20, 20, 40 |
| a rehearsal that pauses while its node has a backlog | over 40, but other work shared the cores. It hardly paused, probably since the backlog waits where threads start |

So the rehearsal is at most a part of it, and nothing was changed. A cure needs compiled code that processes share, which JDK 25 does not have.
