package dev.weft.thread.state;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;

/**
 * The segments that a census counts: those that have their heads here, and the application's own threads. Heads in {@code wait} may be most of
 * a member's segments, so they are only a number for each origin, and a census need not look at them. Used under the loop lock.
 */
public final class CensusHeads {
    // In place of a slot in the list.
    static final int ABSENT = -1;
    private static final int WAITING = -2;

    private final SegmentList listed = new SegmentList();
    private final Long2IntOpenHashMap waitingByOrigin = new Long2IntOpenHashMap();

    public void add(ThreadSegment segment) {
        if (segment.headSlot == ABSENT) {
            segment.headSlot = listed.add(segment);
        }
    }

    /** The head has left this member, or cannot be idle for now. */
    public void left(ThreadSegment segment) {
        if (!segment.isOrdinary()) {
            remove(segment);
        }
    }

    /** The segment has begun or ended a {@code wait}, or has died. */
    public void waitChanged(ThreadSegment segment) {
        boolean waits = segment.place.isWaiting() && segment.death() == null && !segment.isOrdinary();
        if (waits && segment.headSlot >= 0) {
            remove(segment);
            segment.headSlot = WAITING;
            waitingByOrigin.addTo(segment.id.origin(), 1);
        } else if (!waits && segment.headSlot == WAITING) {
            remove(segment);
            add(segment);
        }
    }

    void remove(ThreadSegment segment) {
        int slot = segment.headSlot;
        if (slot >= 0) {
            listed.remove(slot).headSlot = slot;
        } else if (slot == WAITING && waitingByOrigin.addTo(segment.id.origin(), -1) == 1) {
            waitingByOrigin.remove(segment.id.origin());
        }
        segment.headSlot = ABSENT;
    }

    /** How many of that origin's living threads are in {@code wait} here. */
    public int waiting(long origin) {
        return waitingByOrigin.get(origin);
    }

    /** A copy of all the others. */
    public List<ThreadSegment> listed() {
        return listed.copy();
    }
}
