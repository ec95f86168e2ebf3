# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. Figures are of the code at that time.

## Calls and threads

- [Threads, holds and fencing](threads.md)
- [Finding the head](interrupts.md)
- [Fencing without a cluster-wide wait for each thread](fencing.md)
- [A barrier that does not wait for sleeping threads](mass-failure.md)
- [Vouching for calls](vouching.md)
- [Parked threads that cost nothing](rest.md)
- [What a failed call leaves](failed-calls.md)
- [The 30 lost writes and wrong answers of 0.6.0](open-losses.md)
- [Only a hold is undone](only-a-hold-is-undone.md)
- [Whose permit it is](permits.md)
- [Writes made without the monitor](unlocked-writes.md)
- [Naming monitors in call chains](monitor-names.md)
- [The depth of woven recursion](recursion.md)
- [Timers, retries and the test session](timers.md)
- [Submissions](submissions.md)
- [Keeping the time limits on cold, busy nodes](time-limits.md)
- [Pacing the start of threads](admission.md)
- [An overloaded node that keeps working](overload.md)
- [A frame as bytes](frame-bytes.md)
- [Frames that leave with their calls](travel.md)
- [Moving holds, and splicing a node out of its threads](edits.md)
- [A shorter path for every call](core.md)
- [Attempts: a visit that makes nothing but a body](brief-visits.md)
- [Frames that stay, without a thread](resting-frames.md)

## Values and weaving

- [Weaving](weaving.md)
- [Serialisation: our own codec](serialisation.md)
- [A generated codec for each class](direct-codec.md)
- [Copies that answer as the original does](faithful-copies.md)
- [Calls copy, and callbacks borrow](callbacks.md)
- [A transient field restarts from its initialiser](transients.md)
- [Record and compare: state format 3](record-and-compare.md)
- [Migrating the states of earlier releases](migration.md)
- [Escaped state](escaped-state.md)
- [Proving that classes are plain](plain.md)
- [Revising a large state](large-states.md)
- [Saving a large state by patches](patches.md)
- [Large values, and too little memory](large-values.md)
- [A budget for a node's memory](memory-budget.md)

## Saving

- [One log that holds its own snapshots](storage.md)
- [The node's log, format 4](log-format-4.md)
- [The write path, replaced](write-path.md)
- [Tables outside the heap](tables.md)
- [States on disk](cold-states.md)
- [Replication: the map names the voters, the copies settle the contents](replication.md)
- [Taking the save off the lock's path](overlapped-saves.md)
- [Flush when somebody waits, and to one backup](flushing.md)
- [Loans that outlive their primary](loans.md)
- [Backups and rolling restarts](backup.md)
- [Unsaved records travel with the thread](keep.md)
- [Fewer records and bytes for each save](cheap-saves.md)
- [Building records that travel with the thread](keep-plan.md)
- [Guests in the logs](guests.md)
- [Log lines that do not slow their object](lines.md)
- [Clearing a shard without slowing its failover](clearing.md)
- [Transactions](transactions.md)
- [Zones](zones.md)
- [Upgrades and new keys with no stop](levels.md)
- [Cancels and deadlines](cancels.md)
- [Scans, and calls that store nothing](scans.md)
- [Feeds of changes](feed.md)

## The cluster

- [Leases and evictions](leases.md)
- [A control plane that does not collapse](control-plane.md)
- [Four thousand members](tenfold.md)
- [Slow machines](slow-machines.md)
- [Links number bytes, not messages](links.md)
- [Controllers that come back on old disks](controller-recovery.md)
- [What Weft assumed of its host, and who may do what](hosts-and-access.md)

## Speed

- [Where the time goes at full size](full-size.md)
- [The baseline](baseline.md)
- [The three loads on 0.7.0](figures-0.7.0.md)
- [Timing `peak` without hiding half of each plan](bench.md)
- [The cost of a hop](hot-path.md)
- [How long a hot lock is held](hot-locks.md)
- [Urgent threads in the middle of a batch](glances.md)
- [The budget of a plan](cost.md)
- [What the fixes after 0.5.0 cost](cost-of-fixes.md)
- [A flatter path for a call](call-path.md)
- [What a call waits for, and frames without stacks](flat-calls.md)
- [Exceptions without a walk of the stack](paths.md)
- [Single operations: what was slow, and why](operations.md)
- [One carrier, and helpers only when the application needs them](scheduler.md)
- [Ranking code that computes](ranking.md)
- [When the loop reads, writes and sleeps](rhythm.md)
- [A batch begins with cold caches](cold-batches.md)
- [Trimming a plan by its profile](trims.md)
- [Where a virtual thread showed through](virtual-threads.md)
- [A concurrent collector, and a heap that follows its live data](heap.md)
- [Collecting in turn](collecting-in-turn.md)
- [What a plan allocates, and what less of it buys](allocation.md)
- [A core for each leader](home-cores.md)
- [What the loop's turn can and cannot save](turn.md)
- [Starting cold](cold-start.md)
- [Compiling on few cores](compiling.md)
- [Rehearsing a crash](rehearsal.md)
- [Getting through a node's kill at peak load](surviving-a-kill.md)
- [Moving objects with their threads](moving.md)
- [Runs on real machines](scale.md)

## Tools

- [Looking into a running cluster](inspection.md)
- [Finding a slow method](slow-calls.md)
- [Traces and the MDC across hops](context.md)

## Code and tests

- [The layers of the thread runtime](structure.md)
- [Splitting messages, operations and `Threads` by concern](wiring.md)
- [One place for the JDK's private names](jdk-names.md)
- [Testing in ten minutes](test-time.md)
- [The whole suite in a quarter of an hour](side-by-side.md)
- [The three loads, beside release 0.4.0](against-0.4.0.md)
- [Simulating the whole product, and judging it from outside](simulation.md)
- [Checking from outside](checking-from-outside.md)
- [The promises of 0.7.0, and what checks each](promises.md)
- [An independent check of stored data and operations](checking-stored-data.md)
- [Stricter judges](stricter-judges.md)
- [Tests and judges that have changed since 0.6.0](changed-tests.md)
- [How `weft check` learns where an object was](whereabouts.md)

## Bugs and attempts

- [`bugs/`](bugs) has a note for each bug, and [a list](fixed-by-release.md) says which release fixed what. A name such as `storage/06` in a note only labels the report that found the bug.
- [The long suites on 0.7.0](release-0.7.0.md)
- [How the fixes after 0.5.0 were tested](testing-after-0.5.0.md)
- [The upgrade notes of earlier releases](upgrade-notes.md)
- [`attempts/`](attempts) has designs that were built and lost, as patches that name their base commit.
