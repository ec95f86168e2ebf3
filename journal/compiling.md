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

## The price of guessing nothing

`plan` loads the nodes evenly, so it resolves about 2%. 7,000 plans a second on 6 cores, with no kill. Inlining is given as depth, size of a hot method, and size of compiled code.

| trap limits | inlining | compiler, s | carrier, µs a plan |
| --- | --- | --- | --- |
| 1 | 9, 150, 1000: the defaults | 14.0 | 450 |
| 1 | 6, 60, 1000 | 7.8 | 475 |
| 1 | 9, 100, 400 | 8.5 | 497 |
| 1 | 4, 60, 400 | 6.5 | 494 |
| 0 | 9, 150, 1000 | 11.9 | 531 |
| **0** | **4, 60, 400** | 6.1 | 530 |

So a crowded member's code is 18% slower, and with limits of 0 more inlining buys nothing. Those limits also switch off every intrinsic that could trap. Above all, each lambda that
captures and each constructor's method handle then allocated through a native call, which was 3% of a node.

The compiler ignores the limits in a method that has no profile, and all those allocations are in one method of the JDK's. So that is kept from the quick compiler and from the interpreter's profiling.
In a small loop a lambda then took 4 ns and not 79, and a short stream 150 ns and not 330, against 4 and 143 with limits of 1. Each of the three options is needed, and `CrowdedOptionsTest` notices if a JDK changes this.

We sought a way to keep the intrinsics and still lose no code to a kill. The counts are of one node's compiled methods that a kill threw away.

| option | thrown away | else |
| --- | --- | --- |
| limits of 1 | 65, 108, 167 | |
| **limits of 0** | 9, 10 | most at a lambda or class that had never been used |
| limits of 1, and no profile of branches (`-XX:-C1ProfileBranches`) | 41, 83 | the interpreter still profiles some, and the code is slower than with 0 |
| limits of 1, and `-XX:-UseInterpreter`, which stops guesses about branches | 38 | slower still, and the quick compiler takes 16 s more |
| limits of 1, and the training run's profiles | 35, 56, 81 | |

Limits of 0 were chosen because on few cores nothing is spare just after a kill, when the other choices fall back to profiling code and wait for the compiler.
Tier-4 thresholds four times higher saved a fifth of the compiler's time, but keep a slow node cold for longer. Switching off escape analysis or splitting of ifs saved nothing.

With lambdas mended, a second such run gave 546 µs as chosen, 566 without the mend, 524 with inlining of 6, 60, 1000, and 474 with the defaults. That inlining takes a quarter more compiling, and was not taken.
What the remaining 15% consists of is not known. One suspect: half of the hot methods are compiled while the objects are made, and are never compiled again with a better profile.

## What is left after a kill

A node's compilers take about 1 s in the 6 s after a kill, half of it the quick one's, for some 1,400 methods that had never been hot. Skipping the tier without profiles, higher thresholds for
either compiler, and staying in that tier longer each saved at most 0.25 s. Linking the lambdas that only a failure needs takes 0.3 to 1 ms each, for about 50.

In all, the optimising compilers of a run on 8 cores take 72 core-seconds, 8 of them after the kill. Before, they took 184 and 35.
