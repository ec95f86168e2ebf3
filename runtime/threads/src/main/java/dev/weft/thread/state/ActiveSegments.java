package dev.weft.thread.state;

import java.util.List;

/**
 * The segments that the time limits look at once a period. A segment is one of them from its beginning, and is left out while
 * its thread is at rest or dead. So a parked thread costs nothing.
 *
 * <p>One that is left out alive is <em>watchful</em> unless it {@linkplain ThreadSegment#sleepsThroughFaults sleeps through faults}.
 * Only the active and the watchful need a look as soon as a member is lost or a blanket lapses. Used under the loop lock.
 */
public final class ActiveSegments {
    private final SegmentList segments = new SegmentList();
    private final SegmentList watchful = new SegmentList();

    void addNew(ThreadSegment segment) {
        segment.activeSlot = segments.add(segment);
    }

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
        watchIfLeftOut(segment);
    }

    /** For a living segment that needs no blanket. */
    public void leaveOut(ThreadSegment segment) {
        remove(segment);
        watchIfLeftOut(segment);
    }

    /** Call again when a segment may have stopped being dormant. */
    public void watchIfLeftOut(ThreadSegment segment) {
        if (!segment.isActive() && segment.watchfulSlot < 0 && !segment.sleepsThroughFaults()) {
            segment.watchfulSlot = watchful.add(segment);
        }
    }

    /** A copy. */
    public List<ThreadSegment> watchful() {
        return watchful.copy();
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

    private void uncover(ThreadSegment segment) {
        int slot = segment.watchfulSlot;
        if (slot >= 0) {
            watchful.remove(slot).watchfulSlot = slot;
            segment.watchfulSlot = -1;
        }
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
