# Checking from outside

**Problem.** A client learns what its own successful calls did. The faults that matter are those around calls that
failed: which of their writes survived, and whether the writes that those depended on did too.

**Chosen.** Each cell journals its writes, with the write that the thread had seen and the one that it had last
released. Every visit returns the journal, and says how much of it the client has on disk, so the cell can drop that.
The judge rebuilds each cell's whole history, and a digest kept by the cell proves that nothing is missing. Two others
were weighed and not built: a ring of recent writes has gaps just when hundreds of threads fail on one hot key, and a
reader that drains the journals changes the workload.

A power cut is the file system's shutdown call without a log flush, on a loop device of the check's own. In a trial, an
overwrite that had been synced survived it and one that had not was gone. SIGKILL alone loses neither.

## What it found

- A lock taken by a `synchronized` block in a client was never freed when that client died. The simulation found the same.
- After a power cut, a call waited 4.2 s for its process to rejoin and then as long again for its shard: up to 8.3 s
  before any answer. The waits now share one deadline, and that for a rejoin is 2 s.
- With a comma in the cluster's path, Ratis split the path there, and the controllers shared one log outside it. The
  tests' folders are named after lists of faults, so this was luck.

## Where the check itself was wrong

- It timed an interrupt until the head *looked* at its status. A head that is still on its way, is loading classes, or
  must queue for a monitor to return from `wait`, looks late though its status was set in time: up to 4 s. Heads now have a
  monitor to themselves and are warmed up first, and an interrupt to a travelling head is timed by the call's return.
- It wanted every probe over within 5 s of its start, also one that succeeded after waiting out a power cut and then the
  loss of a machine. Errors are still timed so; for a success the 5 s start again with each new fault.
