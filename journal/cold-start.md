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
| Lower the priority of the collector's threads | kept for local clusters with under a core for each process. On two cores a cycle took two thirds of a process's share, and nearly every late interrupt met one |

## What went wrong

- The lower priority was first the default. Where processes share one scheduling group, as under systemd, it made the
  collector's pauses four times as long, since the same threads work in them.
- JDK 25.0.3 runs a cache's classes even after their jar has changed. So `bin/launch` names the cache's folder for a checksum
  of all that went into it.
