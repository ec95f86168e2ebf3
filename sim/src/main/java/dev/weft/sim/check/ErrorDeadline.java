package dev.weft.sim.check;

import dev.weft.sim.load.Plan;
import dev.weft.sim.world.Timeline;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** The 5 s in which a plan must end. */
final class ErrorDeadline {
    static final long LIMIT_NANOS = 5 * Timeline.SECOND;

    private ErrorDeadline() {}

    /** The time starts now. {@code applies} is asked when it is up. */
    static void start(Timeline timeline, Plan plan, BooleanSupplier applies, String complaint) {
        since(timeline.now(), timeline, plan, applies, complaint);
    }

    static void since(long start, Timeline timeline, Plan plan, BooleanSupplier applies, String complaint) {
        timeline.after(start + LIMIT_NANOS - timeline.now(), () -> {
            if (!plan.isDone()
                    && Objects.requireNonNull(plan.origin).stack().process.isAlive()
                    && applies.getAsBoolean()) {
                timeline.fail("P6", complaint);
            }
        });
    }
}
