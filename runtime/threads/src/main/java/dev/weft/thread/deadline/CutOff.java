package dev.weft.thread.deadline;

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
    private final LocalMember local;
    private final ThreadSegments segments;
    private boolean hasFailedThem;

    CutOff(LocalMember local, ThreadSegments segments) {
        this.local = local;
        this.segments = segments;
    }

    /** A thread that begins later fails when it has waited 4 s for the lease. */
    void tick(long now) {
        if (local.membership.cutOffNanos(now) < Limits.FAULT_TIMEOUT_NANOS) {
            hasFailedThem = false;
        } else if (!hasFailedThem) {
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
