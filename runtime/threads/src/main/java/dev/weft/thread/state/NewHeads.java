package dev.weft.thread.state;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The heads that have lately come to this member and are still here, oldest first. Nearly all leave within microseconds, so they are linked
 * through their segments, and need no timer or object of their own. Used under the loop lock.
 */
public final class NewHeads {
    private @Nullable ThreadSegment first;
    private @Nullable ThreadSegment last;

    public void add(ThreadSegment segment, long nowNanos) {
        remove(segment);
        segment.arrivedNanos = nowNanos;
        segment.olderHead = last;
        if (last == null) {
            first = segment;
        } else {
            last.newerHead = segment;
        }
        last = segment;
    }

    /** Does nothing if the segment is not among them. */
    public void remove(ThreadSegment segment) {
        ThreadSegment older = segment.olderHead;
        ThreadSegment newer = segment.newerHead;
        if (older != null) {
            older.newerHead = newer;
            segment.olderHead = null;
        } else if (first == segment) {
            first = newer;
        } else {
            return;
        }
        if (newer == null) {
            last = older;
        } else {
            newer.olderHead = older;
            segment.newerHead = null;
        }
    }

    public boolean isEmpty() {
        return first == null;
    }

    /** When the oldest came. There must be one. */
    public long oldestNanos() {
        return Objects.requireNonNull(first).arrivedNanos;
    }

    public ThreadSegment takeOldest() {
        ThreadSegment oldest = Objects.requireNonNull(first);
        remove(oldest);
        return oldest;
    }
}
