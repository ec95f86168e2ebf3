# A drain failed healthy threads, and kept a busy object busy

Finds `tools3/01` and `tools3/02`, both of the [drain's gate](drain-fails-a-never-idle-object.md). A model's test found them.

**How it showed.** Two drained nodes closed their gates in turn. A plan that called both got `ThreadFailedError` after 4 s, with no fault.
And a holder of a monitor on another node stood at the gate, while the calls inside queued for that monitor. The object stayed until the deadline.

**Cause.** The wait at the gate counted as a fault. And the gate knew only of the monitors and frames on its own node.

**Fix.** That wait counts as queueing, and one call waits for one turn at most. At every other closing the gate lets through a thread that has a monitor or a private lock anywhere,
or that has come by way of another drained node. Letting those through always would never move an object whose callers all hold a lock, which is the usual plan.

**Tests.** `ResizeTest`, whose crowd now also reports to a ledger that reads it. `DrainGateTest`.

**Cost.** Such an object can take 4 s to move, not 2. A plan that goes back and forth between two drained nodes can wait a second at each hop.
