package dev.weft.thread;

import dev.weft.model.Ref;
import dev.weft.thread.Message.Call;
import dev.weft.thread.Message.Chase;
import dev.weft.thread.Message.Underway;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The callee's side of {@link Deadlines}. It vouches for a timed call once it has evidence that no fault is what takes
 * the time: the call runs application code, waits for a monitor or a constructor, or queues behind other work.
 */
final class Vouchers {
    /** A short call on a cold node is seen running at a few ticks. */
    private static final int TICKS_UNDERWAY = 5;

    private static final int TICKS_QUEUED = 15;

    /** A member that has just joined is slow because of the fault that it is back from. */
    private static final int TICKS_COLD = 100;

    /** A timed call that this member has been sent. */
    private static final class Arrival {
        private final long caller;
        private final Ref ref;
        private final Strand.@Nullable Outcall below;

        /** A fault has delayed it already, so a queue here does not get it more time. */
        private final boolean touched;

        /** Set if this member is the caller too. */
        private @Nullable Route own;

        private int steps;
        private int ticksUnderway;
        private int ticksQueued;

        private Arrival(long caller, Ref ref, Strand.@Nullable Outcall below, boolean touched) {
            this.caller = caller;
            this.ref = ref;
            this.below = below;
            this.touched = touched;
        }

        private boolean isOver() {
            return own != null && !own.timed;
        }
    }

    private final Site site;
    private final Map<Strand, Arrival> arrivals = new LinkedHashMap<>();
    private long ticks;

    Vouchers(Site site) {
        this.site = site;
    }

    void arrived(Strand strand, long caller, Call call) {
        watch(strand, new Arrival(caller, call.ref(), strand.outcall, isTouched(call.delayMillis())));
    }

    /** Watches a call within this member. Returns false, and does not, if it is part of one that is being watched. */
    boolean watchOwn(Strand strand, Route route) {
        Arrival outer = arrivals.get(strand);
        if (outer != null && outer.below == strand.outcall && !outer.isOver()) {
            return false;
        }
        Arrival arrival = new Arrival(site.self, route.ref, strand.outcall, isTouched(route.delayMillis()));
        arrival.own = route;
        watch(strand, arrival);
        return true;
    }

    private void watch(Strand strand, Arrival arrival) {
        Arrival outer = arrivals.put(strand, arrival);
        if (outer != null && outer.below != strand.outcall) {
            vouch(strand, outer);
        }
    }

    /** The call has been here for a while. If the thread has several frames here, it is not known which one is meant. */
    void chased(long caller, Chase chase) {
        Strand strand = site.strands.get(chase.thread());
        if (strand != null && (strand.outcall != null || arrivals.containsKey(strand))) {
            site.send(caller, new Underway(strand.id));
        } else if (strand != null && strand.head) {
            watch(strand, new Arrival(caller, chase.ref(), null, isTouched(0)));
        }
    }

    private boolean isTouched(int delayMillis) {
        return delayMillis * Limits.MILLI > Limits.TICK_NANOS || ticks < TICKS_COLD;
    }

    void tick() {
        ticks++;
        arrivals.entrySet().removeIf(entry -> isSettled(entry.getKey(), entry.getValue()));
    }

    private boolean isSettled(Strand strand, Arrival arrival) {
        boolean calledOn = strand.outcall != arrival.below;
        if (strand.death != null || arrival.isOver() || !(strand.head || calledOn)) {
            return true;
        }
        Cell cell = site.cells.get(arrival.ref);
        Strand maker = cell == null || cell.maker == null ? strand : cell.maker;
        int steps = strand.sinceDepthCheck + maker.sinceDepthCheck;
        if (steps != arrival.steps || isInApplication(strand) || isInApplication(maker)) {
            arrival.ticksUnderway++;
        } else if (!arrival.touched && (isQueued(strand) || isQueued(maker))) {
            arrival.ticksQueued++;
        }
        arrival.steps = steps;
        boolean underway = calledOn
                || strand.awaited != null
                || arrival.ticksUnderway >= TICKS_UNDERWAY
                || arrival.ticksQueued >= TICKS_QUEUED;
        if (underway) {
            vouch(strand, arrival);
        }
        return underway;
    }

    private void vouch(Strand strand, Arrival arrival) {
        if (arrival.own == null) {
            site.send(arrival.caller, new Underway(strand.id));
        } else {
            arrival.own.timed = false;
        }
    }

    /** Whether it computes, sleeps or waits for another object, rather than for the runtime or for its turn. */
    private static boolean isInApplication(Strand strand) {
        Thread thread = strand.thread;
        if (strand.isBlocked() || thread == null) {
            return !strand.head || strand.awaited != null;
        }
        boolean onOwnScheduler = strand.life != null && strand.life.ordinary;
        return strand.mounted
                || onOwnScheduler
                || (strand.frame != null && strand.filling == null && thread.getState() != Thread.State.RUNNABLE);
    }

    private static boolean isQueued(Strand strand) {
        return strand.thread != null && strand.thread.getState() == Thread.State.RUNNABLE;
    }
}
