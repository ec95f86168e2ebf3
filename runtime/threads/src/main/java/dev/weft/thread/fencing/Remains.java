package dev.weft.thread.fencing;

import dev.weft.loop.Loop;
import dev.weft.thread.base.Limits;
import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The frames of threads that died {@linkplain ThreadSegment#isDormant dormant}. They run none of the application's code, so nobody
 * waits for them to leave. That takes a Java thread, and is most of what such a death costs, so it is done a few at a time.
 */
final class Remains {
    /** So many leave in each step. That is at most some tenth of a loop's time. */
    static final int AT_ONCE = 64;

    private static final long STEP_NANOS = 10 * Limits.MILLI;

    private final Loop loop;
    private final Consumer<ThreadSegment> onLeft;
    private final ArrayDeque<ThreadSegment> waiting = new ArrayDeque<>();
    private final List<ThreadSegment> leaving = new ArrayList<>();

    /** @param onLeft gets each segment once its frames have left */
    Remains(Loop loop, Consumer<ThreadSegment> onLeft) {
        this.loop = loop;
        this.onLeft = onLeft;
    }

    void add(ThreadSegment segment) {
        if (waiting.isEmpty() && leaving.isEmpty()) {
            loop.schedule(STEP_NANOS, this::step);
        }
        waiting.add(segment);
        fill();
    }

    private void step() {
        List<ThreadSegment> left =
                leaving.stream().filter(segment -> !segment.isInside()).toList();
        leaving.removeIf(segment -> !segment.isInside());
        fill();
        if (!leaving.isEmpty()) {
            loop.schedule(STEP_NANOS, this::step);
        }
        left.forEach(onLeft);
    }

    private void fill() {
        while (leaving.size() < AT_ONCE && !waiting.isEmpty()) {
            ThreadSegment segment = waiting.remove();
            leaving.add(segment);
            segment.rouse();
        }
    }
}
