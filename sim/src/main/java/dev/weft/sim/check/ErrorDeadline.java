package dev.weft.sim.check;

import dev.weft.membership.Timing;
import dev.weft.sim.load.Plan;
import dev.weft.sim.world.Timeline;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * The 5 s in which a plan must end. The open bug {@code unheard-origin} is counted apart: the thread has been given up, but
 * its origin keeps the error back. It must then end soon after that, and after the origin would have lost its membership.
 */
final class ErrorDeadline {
    static final long LIMIT_NANOS = 5 * Timeline.SECOND;

    /** A tick at each end, and the grace. */
    private static final long TELLING_NANOS = 400 * Timeline.MILLI;

    private static final long STEP_NANOS = 10 * Timeline.MILLI;

    private final Timeline timeline;
    private final Plan plan;
    private final BooleanSupplier applies;
    private final String complaint;
    private final long promisedAt;
    private long dueAt;

    private ErrorDeadline(Timeline timeline, Plan plan, BooleanSupplier applies, String complaint) {
        this.timeline = timeline;
        this.plan = plan;
        this.applies = applies;
        this.complaint = complaint;
        promisedAt = timeline.now() + LIMIT_NANOS;
        dueAt = promisedAt;
    }

    /** The time starts now. {@code applies} is asked when it is up. */
    static void start(Timeline timeline, Plan plan, BooleanSupplier applies, String complaint) {
        timeline.after(LIMIT_NANOS - TELLING_NANOS, new ErrorDeadline(timeline, plan, applies, complaint)::look);
    }

    private void look() {
        long now = timeline.now();
        if (plan.isDone()
                || !Objects.requireNonNull(plan.origin).stack().process.isAlive()
                || (now >= promisedAt && !applies.getAsBoolean())) {
            return;
        }
        if (plan.atOrigin != null && plan.atOrigin.isDeathUntold()) {
            dueAt = Math.max(dueAt, Math.min(now, promisedAt + Timing.EXPEL) + TELLING_NANOS);
        }
        if (now == dueAt) {
            timeline.fail("P6", complaint);
            return;
        }
        if (now == promisedAt) {
            timeline.showsKnownBug("unheard-origin", complaint);
        }
        timeline.after(STEP_NANOS, this::look);
    }
}
