# A loop of slow saves or calls failed with no fault (partly open)

Known from the design (`time-limits.md`). What is left is named `slow-steps`.

**How it showed.** A loop inside one call whose every save took over 0.5 s, or whose every hop took over 100 ms, was "held up for 4 s by a failure".

**Cause.** A long wait in the runtime wiped out a thread's progress, and a hop counted for 40 ms whatever it took. Both were meant to make a short call
fail in time when faults add up.

**Fix.** `SlowSteps`. Once three calls or saves of one segment have each taken over 150 ms and ended, all but the longest count as progress. A fault holds up
one step, and a short call is over soon after it. A step during which the process was paused, or which waited for a shard that was out, clears the count.

A first draft credited what two steps in a row had both taken, which spares steps of up to 2 s. Two slow steps are also what a node that keeps freezing gives
to a short call, so it was dropped, though 2,000 seeds had not caught it.

**Tests.** The scenarios `slow_disks` and `slow_link`, each of which failed in 12 of 12 seeds before, and `SlowLoopTest`. No invariant changed.

**Cost.** A call that three faults have held up, and that has got on after each, has 4 s anew. A lost member's silence is timed as before.

**It came back** when records began to travel. A record's home now flushes it while the thread awaits its next save, so a save can take two of a disk's jobs. Five of six seeds of `slow_disks` failed.
Trying other logs only after 1.5 s still failed 67 of 100. So two saves in a row of over 500 ms count too, and 200 seeds pass.

**Open.** Three steps must end within the 4 s, so saves or calls of over 1.3 s each still fail the thread. So does a chain that only goes deeper, over hops of
more than 100 ms, since no member can time a single hop. Two saves of 2.5 s on a slow disk are the same events as two saves on a disk that stalls twice, and
the second call is promised its end within 5 s. So some such limit must stay while that promise does.
