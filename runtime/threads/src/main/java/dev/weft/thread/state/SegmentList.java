package dev.weft.thread.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Segments in no order, each of which knows its slot. Every hop changes such a list, and a JDK list's methods are not inlined there. */
final class SegmentList {
    private @Nullable ThreadSegment[] slots = new ThreadSegment[16];
    private int size;

    /** Returns its slot. */
    int add(ThreadSegment segment) {
        if (size == slots.length) {
            slots = Arrays.copyOf(slots, 2 * size);
        }
        slots[size] = segment;
        return size++;
    }

    /** Returns the segment that has moved to that slot, or else the one that has left it. */
    ThreadSegment remove(int slot) {
        ThreadSegment last = Objects.requireNonNull(slots[--size]);
        slots[slot] = last;
        slots[size] = null;
        return last;
    }

    List<ThreadSegment> copy() {
        return new ArrayList<>(Arrays.asList(slots).subList(0, size));
    }
}
