# A log line deadlocked the loop

**Find:** `core4/11`, by a model's test.

**How it showed.** A thread was in `System.err.printf` of a shared object when its process lost its lease. No thread got an error, and the process never joined again.

**Cause.** The printer has the stream's lock while it calls `toString`. The loop logged to that stream under its own lock, before it failed the threads.

**Fix.** The protocols of a member log through `LoopLog`, whose own thread writes the lines.

**A bug of the fix.** The simulation's trace is made of log lines, and no longer replayed exactly. Its logger, which takes no lock, is now written to at once.

**Tests.** `LoopLogTest`: a stuck log holds nobody up, and those packages have no other logger. Only the tester's script shows the hang on real processes.

**Cost.** One more thread. Those lines name it, and the last of them can be lost if the process is halted. The line that reports a failure of the loop itself is still written at once.
