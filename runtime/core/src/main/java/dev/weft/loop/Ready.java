package dev.weft.loop;

import java.util.function.BooleanSupplier;

/** What waits in the scheduler's ready queue. */
sealed interface Ready permits Task, Ready.Job {
    /** About when it was last queued. */
    long queuedNanos();

    /** Work that has no thread yet; see {@link Loop#submit}. */
    record Job(BooleanSupplier body, Loop.Gate gate, long queuedNanos) implements Ready {}
}
