# Compiling on few cores

**Problem.** Every member compiles the same code. At `peak` through a kill on 6 cores, the optimising compilers of 8 nodes and 2 clients took 211 core-seconds:
63 while the objects were made, 99 under the load and 49 after the kill. Four cores have about 60 to spare before the kill.

## Method

Each node of one cluster gets its own options, so all meet the same load and the same neighbours. Hot keys load them unevenly by about 5%.
Times are the kernel's, for each thread. All runs are single ones, on an Intel guest that other work kept busy.

## What the optimising compiler costs, and buys

5,000 plans a second on 6 cores, with a kill. The carrier's time is scaled to eight such nodes.

| a node's options | compiler before the load, s | under it | after the kill | carrier, µs a plan |
| --- | --- | --- | --- | --- |
| the defaults | 7.6 | 13.3 | 7.8 | 680 |
| **trap limits of 0, and little inlining** | 4.9 | 4.0 | 2.8 | 735 |
| the same, with no loop optimisations | 4.2 | 3.4 | 1.5 | 726 |
| the same as the bold row, with the training run's profiles | 4.8 | 3.8 | 1.9 | 761 |
| trap limits of 0, and no loop optimisations | 7.0 | 7.5 | 2.5 | 714 |
| the quick compiler alone | 0 | 0 | 0 | 1,066 |

The bold row is now what a crowded member gets, in a local cluster too. It is no default, since it slows an application's own computing.
Loop optimisations stay for the same reason. Profiles buy too little to give up unloading classes, [which they would need](cold-start.md#replayed-profiles-crash-the-jvm).
