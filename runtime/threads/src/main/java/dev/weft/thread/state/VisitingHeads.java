package dev.weft.thread.state;

import java.util.ArrayList;
import java.util.List;

/** The segments of other members' threads that have their heads here. Most segments only wait for a call to return. Used under the loop lock. */
public final class VisitingHeads {
    private final List<ThreadSegment> segments = new ArrayList<>();

    public void add(ThreadSegment segment) {
        if (segment.headSlot < 0 && segment.lifetime == null) {
            segment.headSlot = segments.size();
            segments.add(segment);
        }
    }

    public void remove(ThreadSegment segment) {
        int slot = segment.headSlot;
        if (slot >= 0) {
            ThreadSegment last = segments.removeLast();
            if (last != segment) {
                segments.set(slot, last);
                last.headSlot = slot;
            }
            segment.headSlot = -1;
        }
    }

    public List<ThreadSegment> copy() {
        return new ArrayList<>(segments);
    }
}
