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
