# Weaving

**Problem.** Plain Java must reach objects on other nodes, and never lose a write silently, at a cost far below a hop's.
All times are from a heavily loaded AMD EPYC guest.

**The check is in the callee.** A prologue in each method covers reflection, method references and JDK callers, which
weaving the call sites would miss. Handles are not interned, so `==` is woven instead. A whole dispatch (`Weft.get`, a
long, an int array and an int encoded and decoded, the call, and its result) took 313 to 424 ns over a stub runtime. That
made a generated switch unnecessary, and method handles do the dispatch. Loading and weaving Kestrel's 7 classes in a
cold JVM took 191 and 234 ms of CPU.

**Marks in loops.** The first version marked a field at each read. Dijkstra was fine (1.04 times plain), so that looked
good enough, but a matrix product ran 8.5 times slower. Noting a counted innermost loop's reads once, before it, brought
that to between 1.17 and 1.31.

**Another object's mutable field.** A proxy that forwards each operation would work only for interfaces, and not for
arrays or for what the elements hold. So the read gives a copy, and the weaver follows the value through the method: uses
that cannot change it pass, and the rest get a read-only view or a refusal.

**Missing classes.** Stack maps are computed anew, which needs the hierarchy of classes that a library only optionally
depends on. We wove about 109,000 classes from 153 jars, each jar without its dependencies. Taking a missing class as an
interface left 18 that linked plain but not woven. Taking it as a class left 3, each needing a class that was absent.

**The agent's libraries are renamed.** The first version shared Netty and SLF4J with the application and left them
unwoven. The user's Netty would then replace ours, and in a Spring Boot jar our SLF4J would hide theirs. With renaming, a
Spring Boot 3.5 application with Jackson and Logback ran against a cluster. Its start took four times the CPU, spread
over the whole weaver with no single hot spot.

**A wrong test of constants.** "All fields final, all elements immutable" passed `Arrays.asList` as a constant. It also
needed `java.util` opened, which the tests had and nodes do not. JDK collections are now judged by class, and fields are read
through the codec's lookup.

**Frameworks see what the weaver adds.** The first Spring test with advice on a shared bean found two faults. Spring took
`SharedObject` for the bean's business interface and made a JDK proxy of the wrong type. CGLIB copied the blank constructor
into its subclass, which was then woven and got a second one. An interface without methods would satisfy Spring, but would put a
table look-up on every `synchronized` and `==`. So woven reflection leaves both out, and a generated subclass is not woven.

## Real libraries on a node

**Problem.** jsprit took 1.8 times as long as unwoven on one thread, 3.8 on four, and 490 after a read of 10,000 strings. The aim was 1.25, and was missed:
[the figures](../docs/performance.md#single-operations) are mostly 1.3 to 1.6, and 1.5 to 3.2 while any thread of the node is armed. Below are best times in ms, one run each on three busy cores.

| | jsprit | on four threads, after a read | JGraphT | Choco |
| --- | --- | --- | --- | --- |
| unwoven, with a node's options | 76 | 134, with no read | 41 | 31 |
| before | 159 to 268 | 444 to 571, with no read | 89 | 93 |
| the changes below, with each thread's tests inlined | 124 | 220 | 59 | 49 to 64 |
| one threshold for the process, and a generated reader of headers | 107 | 206 | 53 | 48 |
| one hook for a store of an element, and one for an exposure | 100 | | 50 | 46 |

The first changes were measured only together.

- A call's 17th task entered a frame and saved, even if it was handed no part. Only tasks that are handed one count now, and a hand-over is no unseen change.
- Each task's fields were read through new method handles, which took a fifth of the CPU on four threads.
- The fence after a store has moved to the claimer, which uses Linux's `membarrier`. That can land between a read of the threshold and an earlier store, so the flags still use safepoints.
- A thread notes that its frame is exposed, and that another thread's fault is not its own. The second was not timed.

**Wrong guess.** That a per-thread test at each store would be nearly free. Inlined with a method handle for the header, it kept the optimising compiler busy for over
40 s, and the best time in the first 5 s was 673 ms against 139. So an armed thread costs every other thread two calls a store.

**Not tried.** A spare bit of the header as the claim, a constant for each class that the JIT folds, and the JDK's own limits on inlining. One run with its limits on traps did not finish.

## The agent's start

Weaving took 11.4 s of CPU in a Spring Boot start, and no part of it over a seventh. So the agent keeps its results. One checksum of the whole class path names them.
Checking each class's own dependencies would survive an edit, but reading those took 1.4 s. A second start takes 4.6 s against 2.8 s unwoven, in three runs each; the aim was 1.5 times.
Before two small mends, a second of that went to `Births`, since one of Tomcat's constructors reads a transient field that leads to the whole server.

On four busy cores a small web application later took 4.1, 3.7 and 3.6 s, against 2.3, 2.2 and 2.6. By one profile, its main thread had 1.1 s more to do:

| | ms |
| --- | --- |
| `Births`, nearly all for that constructor, of `ApplicationFilterConfig` | 350 |
| before `main`: listing and checksumming the jars, and patching sockets | 290 |
| reading woven classes from the cache | 150 |
| parsing and verifying larger classes | 150 |
| weaving the classes that are not kept, such as generated ones | 110 |

A limit on what `Births` walks would reach the aim. But past it an object would have to be refused, which breaks programs that work, or trusted, which loses data. So nothing was changed.

## The packages of `objects`

**Problem.** Its 42 classes were nearly all in one cycle. The lowest of them found the thread runtime through `ObjectSpace`, which holds
the highest, and they called `Hooks`, which calls everything.

| Call upward | What took its place |
| --- | --- |
| To `ObjectSpace`, for the current frame | `CurrentThreads`, which holds only the thread runtime. Woven code has no object to carry it, so it stays a static. |
| To `Bodies` and `Statics`, for a frame's identity and a class's refusal | `Constructions` and `RefusedClasses` |
| From `Operation` to the write barrier | The caller exposes the frame first. A wrapper around `run` would have added a frame to every parked stack. |
| From the write barrier to `TaskRun` | `TaskRun` hands the barrier its entrance when the class is initialised. Until then no task can be running. |

One package for identities and the barrier together would have needed no cut between them, but it would have been two ideas in 20 classes.
