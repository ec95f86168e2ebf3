package dev.weft.thread.state;

import java.util.List;

/** The segments of other members' threads that have their heads here. Most segments only wait for a call to return. Used under the loop lock. */
public final class VisitingHeads {
    private final SegmentList segments = new SegmentList();

    public void add(ThreadSegment segment) {
        if (segment.headSlot < 0 && segment.lifetime == null) {
            segment.headSlot = segments.add(segment);
        }
    }

    public void remove(ThreadSegment segment) {
        int slot = segment.headSlot;
        if (slot >= 0) {
            segments.remove(slot).headSlot = slot;
            segment.headSlot = -1;
        }
    }

    public List<ThreadSegment> copy() {
        return segments.copy();
    }
}
