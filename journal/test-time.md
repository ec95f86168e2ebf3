# Testing in ten minutes

## The problem

CI took 23 to 35 minutes on 32 cores, and nothing shorter ran the linters on all code. Four cluster tests ran at once, and six fault checks ran alone.

## What each change gave

| change | by itself |
| --- | --- |
| An application of only the classes that a test names (`TestApps`) | A client's CPU fell from 8 or 9 s to 2 or 3, and a node's from 10 or 12 s to under 5. That is over the processes of `WeavingTest` and `MonitorTest`, once each, on busy cores |
| Twelve classes at once, and the timed ones in four lanes of eight cores | Not timed alone. The machine was 9 to 32% idle during the twelve. The timed classes add up to 404 s |
| The linters in a build folder of their own, beside the tests | The formatter and the linters had taken 149 s on four cores before the last test could start |
| All of them | 579 s; but 844 s and about 1,000 s later that day, when the simulation too took twice as long, probably for a busy host |

`bin/test --quick` took 134 s on four cores, from a clean checkout.

## Wrong guesses

- **That sharing clusters and client JVMs was the cure.** A profile of one client put 100 of 135 samples in `AppLoader.loadAhead`. Every process wove every shared class of
  the module, so each new test slowed all the others. Each test still has a fresh client, and each class its own cluster, so none can spoil another.
- **That the optimising compiler was the cost.** Without it a client took 5.9 s of CPU, against 7.3. The tests would then have missed bugs of compiled code, so it stays on.
- **That `mvn -q` only hides chatter.** It also hides the warnings that `-Werror` fails on.

## What is left

Maven runs a module's tests before it builds the next, so the cluster tests wait about 150 s, and 93 s of that is `RealControllersTest`.
