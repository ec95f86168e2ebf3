package dev.weft.thread.deadline;

import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayList;
import java.util.List;

/**
 * The segments that have their thread's head here, and whose origin is another member. {@link Heartbeats} looks only at
 * these, since most segments on a node just wait for a call to return.
 */
final class VisitingHeads {
    private final List<ThreadSegment> segments = new ArrayList<>();

    void add(ThreadSegment segment) {
        if (segment.progress.slot() < 0) {
            segment.progress.setSlot(segments.size());
            segments.add(segment);
        }
    }

    void remove(ThreadSegment segment) {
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
