# A process hung as it started

**Seen** in `LaunchesTest`, once in three runs of the suite. A node that never listened, and a `weft prepare` that never ended, may have been the same; neither left a stack.

**Cause,** read from the stacks that the warm-up logs when it gives up. A carrier was in `SegmentActivity.unmounted`, with the loop lock, and was loading a class for `FrameSaves`. It was blocked at the monitor of the agent's jar, which no
platform thread held. So we infer that the JVM had chosen a virtual thread as that monitor's next owner: probably the one that had just left this carrier to queue there. No carrier could run it without the loop lock.

The lone release had probably made that the first use of `FrameSaves`.

**Fix.** `ThreadSegments` initialises the parts of a frame that `unmounted` reads, before any thread runs. That closed only this case: any class that is first loaded under the loop lock could meet such a thread.

So a thread that leaves its carrier at a Java monitor now takes no lock on its way out or back in (`Gate.blocked`). If the loop stands still for 200 ms, the watchdog runs such threads on carriers of their own.

| option | why not |
| --- | --- |
| Load all of the runtime's classes first | It costs an application's own JVM a slower start, and leaves out the libraries' classes and the JDK's other monitors |
| Keep threads on their carriers inside class loaders | The JVM does so when it resolves a class, but any read of a resource takes the same monitors |
| Wake the blocked holder, so that it tries the monitor again | It does not help if the queued thread owns the monitor, and waits for a second one inside it |

**Test.** `BlockedThreadsTest`. Without the watchdog's part all three cases hang, which also confirms the inference above.

**Left.** A whole save of the thread's object may set it aside while it queues. It then needs the lock to go on, and the member would be evicted as stuck.
