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

    /** After so many steps in which none has left, those that are under way are taken to be held up, and others begin. */
    private static final int PATIENT_STEPS = 10;

    private final Loop loop;
    private final Consumer<ThreadSegment> onLeft;
    private final ArrayDeque<ThreadSegment> waiting = new ArrayDeque<>();
    private final List<ThreadSegment> leaving = new ArrayList<>();
    private int room = AT_ONCE;
    private int idleSteps;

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
        idleSteps = left.isEmpty() ? idleSteps + 1 : 0;
        room = leaving.isEmpty() || idleSteps % PATIENT_STEPS == PATIENT_STEPS - 1
                ? AT_ONCE
                : Math.min(AT_ONCE, room + left.size());
        fill();
        if (!leaving.isEmpty()) {
            loop.schedule(STEP_NANOS, this::step);
        }
        left.forEach(onLeft);
    }

    private void fill() {
        for (; room > 0 && !waiting.isEmpty(); room--) {
            ThreadSegment segment = waiting.remove();
            leaving.add(segment);
            segment.rouse();
        }
    }
}
