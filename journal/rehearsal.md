# Rehearsing a crash

**Problem.** At `peak` on 6 cores, the compilers took 9 core-seconds in the 5 s after a kill, and the carriers waited for a core for over half of the time.
The code that fails a thread had never run. So 70,000 dead segments went through the interpreter and then through code that counts every branch.
No method in the profile stood out, and [the compilers' options](compiling.md#what-is-left-after-a-kill) had been tried.

| option | outcome |
| --- | --- |
| All processes in one session, so that the optimising compiler's low rank also counts against other nodes | No gain: the barrier took 2.3 s against 2.1. The kernel still gave that compiler up to 1.4 cores |
| Cheaper fencing: fewer polls and messages | Not built. The polls are 7% of the carriers' time in the barrier, and the rest is spread as thinly |
| A rehearsal with woven code, before the node joins | Not built. Every start would take seconds longer, also that of an idle cluster, or of a node that others wait for |
| **A rehearsal beside the real member, once it is busy** | Kept, for crowded nodes |

Woven code reaches the one member of its process. So the rehearsal has a hand-written application, `StandIn`, and its own loop. It covers the thread runtime, but not the
undoing of values, the rescue of records or new copies. An earlier page [rejected rehearsing](surviving-a-kill.md#what-the-profile-showed) for such gaps. That was about
deoptimising, where one gap spoils all. Here each part that is covered gains by itself.

Members that are not crowded guess at types. Their hot code would meet the stand-ins and be compiled again, and they have cores for the compiler anyway.

## What it gains

6,000 plans a second on 6 cores, one run each. The first had 600,000 objects and a profiler, and the machine's other cores were busier. So the counts compare better than the times.

| in the 5 s after the kill | without | with |
| --- | --- | --- |
| one node's quick compilations in `thread.fencing`, `state` and `save` | 407 | 42 |
| all its quick compilations | 1,335 | 728 |
| its optimising ones | 215 | 105 |
| all compilers, core-seconds | 9.3 | 3.8 |
| the barrier, s | 2.9 | 1.1 |

Times on that machine could not rank the two. At 7,000 a second the barrier took 1.9 s with a rehearsal and a profiler beside busy neighbours, and 1.9 s with neither beside quiet ones.

## What it costs

Four nodes of one cluster rehearsed 100 rounds, and four did not. Those that did spent 3.3 s more on carriers and 2.2 s more on compilers. Their carriers were no slower afterwards.
It now has 64 rounds, and rests for as long as each took, so that a node under load loses about a tenth of a core.
