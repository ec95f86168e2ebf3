package dev.weft.thread.deadline;

import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayList;
import java.util.List;

/**
 * The segments of other members' threads that could still make a change that stays: those that have the head, and those
 * with a frame outside its object's monitor, whose handlers no undoing covers. {@link Heartbeats} and {@link Vouchers}
 * look only at these, since most segments on a node just wait in a monitor for a call to return.
 */
public final class Visitors {
    private final List<ThreadSegment> segments = new ArrayList<>();

    void add(ThreadSegment segment) {
        if (!has(segment)) {
            segment.progress.setSlot(segments.size());
            segments.add(segment);
        }
    }

    static boolean has(ThreadSegment segment) {
        return segment.progress.slot() >= 0;
    }

    void headLeaves(ThreadSegment segment) {
        for (Frame frame = segment.frame(); frame != null; frame = frame.outer) {
            if (frame.resident.holder() != segment) {
                return;
            }
        }
        remove(segment);
    }

    private void remove(ThreadSegment segment) {
        int slot = segment.progress.slot();
        if (slot >= 0) {
            ThreadSegment last = segments.removeLast();
            if (last != segment) {
                segments.set(slot, last);
                last.progress.setSlot(slot);
            }
            segment.progress.setSlot(-1);
        }
    }

    /** A copy. It forgets the dead, whose heads never leave. */
    List<ThreadSegment> living() {
        for (int slot = segments.size() - 1; slot >= 0; slot--) {
            if (segments.get(slot).death() != null) {
                remove(segments.get(slot));
            }
        }
        return new ArrayList<>(segments);
    }

    boolean isEmpty() {
        return segments.isEmpty();
    }
}
