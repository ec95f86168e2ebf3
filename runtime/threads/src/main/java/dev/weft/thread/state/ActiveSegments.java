package dev.weft.thread.state;

import java.util.List;

/**
 * The segments that the time limits look at once a period. A segment is one of them from its beginning, and is left out while
 * its thread is at rest or dead. So a parked thread costs nothing. Used under the loop lock.
 */
public final class ActiveSegments {
    private final SegmentList segments = new SegmentList();

    /** If a blanket has covered the segment, it keeps what that has promised so far. */
    public void add(ThreadSegment segment) {
        if (segment.activeSlot < 0) {
            uncover(segment);
            segment.activeSlot = segments.add(segment);
        }
    }

    /** Leaves the segment out. The blanket stands in for its voucher until it is added again. */
    public void cover(ThreadSegment segment, Blanket blanket) {
        remove(segment);
        segment.blanket = blanket;
        blanket.covered++;
    }

    public void remove(ThreadSegment segment) {
        int slot = segment.activeSlot;
        if (slot < 0) {
            uncover(segment);
            return;
        }
        segments.remove(slot).activeSlot = slot;
        segment.activeSlot = -1;
    }

    private static void uncover(ThreadSegment segment) {
        Blanket blanket = segment.blanket;
        if (blanket != null) {
            blanket.passTo(segment);
            blanket.covered--;
            segment.blanket = null;
        }
    }

    public List<ThreadSegment> copy() {
        return segments.copy();
    }
}
