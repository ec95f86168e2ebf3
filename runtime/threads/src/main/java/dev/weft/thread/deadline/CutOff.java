package dev.weft.thread.deadline;

import dev.weft.membership.Timing;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;

/**
 * Fails the threads that began on a member which has been cut off from the controllers for 4 s (P6). It has most likely been evicted, and
 * nobody can tell it so. Controllers that are only slow, paused or restarting fail no thread this way.
 */
final class CutOff {
    /** A process that thaws may not have been evicted, and gets this long to find out. */
    private static final long AFTER_THAW_NANOS = 2 * Timing.RENEW;

    private final LocalMember local;
    private final ThreadSegments segments;
    private final PauseDetector pauses;
    private boolean hasFailedThem;

    CutOff(LocalMember local, ThreadSegments segments, PauseDetector pauses) {
        this.local = local;
        this.segments = segments;
        this.pauses = pauses;
    }

    /** A thread that begins later fails when it has waited 4 s for the lease. */
    void tick(long now) {
        if (local.membership.cutOffNanos(now) < Limits.FAULT_TIMEOUT_NANOS) {
            hasFailedThem = false;
        } else if (!hasFailedThem && pauses.runningNanos(now) >= AFTER_THAW_NANOS) {
            hasFailedThem = true;
            new SlicedScan<>(local.loop, this::fail, () -> {}).run(segments.own());
        }
    }

    private void fail(ThreadSegment segment) {
        if (segment.death() == null && segments.get(segment.id) != null) {
            segment.kill(local.nameOf(local.self)
                    + " lost its lease: it has not reached a majority of the controllers for 4 s");
        }
    }
}
