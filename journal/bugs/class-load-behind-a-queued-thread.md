# A process hung as it started

**Seen** in `LaunchesTest`, once in three runs of the suite. A node that never listened, and a `weft prepare` that never ended, may have been the same; neither left a stack.

**Cause,** read from the stacks that the warm-up logs when it gives up. A carrier was in `SegmentActivity.unmounted`, with the loop lock, and was loading a class for `FrameSaves`. It was blocked at the monitor of the agent's jar, which no
platform thread held. So we infer that the JVM had chosen a virtual thread as that monitor's next owner: probably the one that had just left this carrier to queue there. No carrier could run it without the loop lock.

The lone release had probably made that the first use of `FrameSaves`.

**Fix.** `ThreadSegments` initialises the parts of a frame that `unmounted` reads, before any thread runs.

**Left.** The hang was not reproduced, so the fix has no test. Any other class that is first loaded under the loop lock can meet a thread that is queued in the same way.
The whole kind would go if no thread could leave its carrier inside a class loader, or if all of the runtime's classes were loaded first. The warm-up's limit of 60 s did not help, since giving up needs the loop lock.
