# The whole suite in a quarter of an hour

## The problem

`.ci/run` took 1,258 s on 32 cores that other work also used. Its parts ran in turn.

| part | about | why |
| --- | --- | --- |
| installs, build and unit tests | 7 min | A module's tests hold up every module that needs it. `HeldUpTest` and `RealControllersTest` each wait for 100 s |
| 130 classes on clusters, twelve at a time | 11 min | They were ordered by their number of methods. So `RestoreTest` (288 s), `RollTest` (196 s) and `FixturesTest` (194 s) began late |
| the timed lanes | 2.5 min | |
| the demo | under 1 min | |

The cluster classes took about 11,000 CPU seconds: 4,500 in 556 nodes, 2,800 in 751 clients and 2,600 in 511 controllers. Much of that is the start of a JVM, at 2 to 3 s each.
So 32 cores need six minutes for them.

## What was done

- The unit tests get a build folder and eight cores of their own, and run while three lanes run the timed tests. Both judge time limits, and both mostly wait.
- The other classes follow, sixteen at a time, in the order of their recorded times. The longest is then shorter than the phase, so none was split.
- `CrashTest` and two methods that judge a fault's time limit moved into the lanes. Eight other classes use the 5 s as a generous timeout, and stayed.
- A failure in one part no longer keeps the others from running. The timed tests run by Failsafe for that.

## What was measured

One run, beside other work that raised the load to 50 at first and to over 400 later. The build was ready for tests after 53 s. The unit tests ended after 383 s, and the lanes took 268 s once they had begun.
The run was stopped among the other classes, so **the whole has not been timed**. Those figures, seven or eight minutes for the other classes, and the demo add up to 14 or 15 minutes on idle cores.

In that run one node hung for 300 s before it listened, having used 20 CPU seconds. Its log was gone with the test's folder, and the cause is not known. `WarmUp.close` waits without a limit.

`bin/test --changed` took 165 s on eight cores for a change to `thread/call`, and 329 s for one to five modules and three classes of cluster tests.

## What failed, or was left

- **Only the quick compiler.** With `-XX:TieredStopAtLevel=1` a node's start took 5.4 CPU seconds, not 2.1, since it then compiles the cache's methods at once. A client took 2.3 to 2.7 s, not 2.1 to 2.3.
- **Lanes that wait for the linters.** The linters are one chain of compilers, and ended after 216 s. The lanes stood idle for most of that. The linters now share the unit tests' cores.
- **A build folder called `target/units`.** ArchUnit then takes the tests for product code. The folder's own name must be `target`.
- **Reusing clients** could save about 1,400 CPU seconds, but tests would inherit statics, failed threads and warm code from each other. It was not tried. Nor was sharing clusters.
- The demo still runs last, and builds incrementally.

## Stricter judges

QUEUED now fails a test under load. Its open bug needs a member that is short of CPU, which a lane at a light load does not have.
RESUMED is still skipped, since a cold node's interrupts can be late, but only below 1.5 s, the worst on record.
The new rules WITHIN, FORK and TRYLOCK hold in every fault. Their times are a rule of its own, LIMITS, which is skipped as RESUMED is.
