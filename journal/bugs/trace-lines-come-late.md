# A seed's trace differed between two runs

A model's run of `SimulationTest` met it once, on a busy machine.

- **How it showed.** `aSeedReplaysExactly` failed. Three of `MembershipClient`'s log lines had another time and process, and the rest was equal.
- **Cause,** from the code. The first seeds run side by side. While one thread starts SLF4J, the others get stand-in loggers. `LoopLog` takes such a logger for one
  that may wait, and has another thread write its lines from then on.
- **Fix.** `Simulation` starts SLF4J before any seed runs. It costs nothing.
- **Test.** `aSeedReplaysExactly`. No test forces the race.
