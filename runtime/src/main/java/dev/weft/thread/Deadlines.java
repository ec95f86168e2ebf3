package dev.weft.thread;

import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.thread.Message.Underway;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Ends in time a call that a fault holds up (P6). The search for an owner, a new connection, a cold node's queue and a
 * save may each stay within their own limit, and still add up to more than a caller is promised.
 *
 * <p>Only the callee knows whether a call is slow because the application makes it so. So a call that is delayed, or that
 * leaves while the cluster is in trouble, is <em>timed</em>: its thread fails 4 s after the call began, unless by then it
 * has returned with its saves, or the callee has said that it is under way. Other calls cost nothing here.
 */
final class Deadlines {
    /** Trouble lasts this long after its last sign. */
    private static final long AFTERMATH_NANOS = 5_000 * Limits.MILLI;

    private static final long SIGN_NANOS = 500 * Limits.MILLI;

    /** A short call on a cold node is seen running at a few ticks. */
    private static final int TICKS_UNDERWAY = 5;

    private record Timed(Strand strand, Strand.Outcall call, long dueNanos) {}

    /** A timed call that this member has been sent. */
    private static final class Arrival {
        private final long caller;
        private final Strand.@Nullable Outcall below;
        private final Ref ref;
        private int steps;
        private int ticksUnderway;

        private Arrival(long caller, Ref ref, Strand.@Nullable Outcall below) {
            this.ref = ref;
            this.caller = caller;
            this.below = below;
        }
    }

    private final Site site;
    private final List<Timed> timed = new ArrayList<>();
    private final Map<Strand, Arrival> arrivals = new LinkedHashMap<>();
    private long fenceEpoch;
    private long troubleNanos;
    private long faultNanos;
    private boolean troubled;

    Deadlines(Site site) {
        this.site = site;
        fenceEpoch = site.view().stableEpoch();
        faultNanos = site.loop.nanoTime();
    }

    /** The call is about to leave. Returns its delay in milliseconds, which is above 0 if it is timed. */
    int leaving(Strand strand, Strand.Outcall call, Route route) {
        int delay = route.delayMillis();
        if ((delay == 0 && !troubled) || route.op.isForShard()) {
            return delay;
        }
        waited(delay * Limits.MILLI);
        call.timed = true;
        timed.add(new Timed(strand, call, route.dueNanos()));
        return Math.max(1, delay);
    }

    /** Something has had to wait that long for another member. */
    void waited(long nanos) {
        if (nanos > SIGN_NANOS) {
            noteFault();
        }
    }

    void noteFault() {
        noteTrouble();
        faultNanos = troubleNanos;
    }

    private void noteTrouble() {
        troubled = true;
        troubleNanos = site.loop.nanoTime();
    }

    void arrived(Strand strand, long caller, Ref ref) {
        Arrival outer = arrivals.put(strand, new Arrival(caller, ref, strand.outcall));
        if (outer != null && outer.below != strand.outcall) {
            site.send(outer.caller, new Underway(strand.id));
        }
    }

    void told(long from, Underway message) {
        Strand strand = site.strands.get(message.thread());
        for (Strand.Outcall call = strand == null ? null : strand.outcall; call != null; call = call.outer) {
            call.timed &= call.target != from;
        }
    }

    void tick() {
        View view = site.view();
        long now = site.loop.nanoTime();
        if (view.fenceEpoch() != fenceEpoch) {
            fenceEpoch = view.stableEpoch();
            // A call that fails here raises the fence too, and under overload that would go on for ever.
            if (now - faultNanos < AFTERMATH_NANOS) {
                noteTrouble();
            }
        }
        troubled &= now - troubleNanos < AFTERMATH_NANOS;
        timed.removeIf(entry -> isSettled(entry, now));
        arrivals.entrySet().removeIf(entry -> isSettled(entry.getKey(), entry.getValue()));
    }

    private boolean isSettled(Timed entry, long now) {
        if (entry.call.timed && now - entry.dueNanos > 0) {
            site.fence.kill(
                    entry.strand, "a call to " + site.nameOf(entry.call.target) + " was held up for 4 s by a failure");
        }
        return !entry.call.timed || entry.strand.death != null;
    }

    private boolean isSettled(Strand strand, Arrival arrival) {
        boolean calledOn = strand.outcall != arrival.below;
        if (strand.death != null || !(strand.head || calledOn)) {
            return true;
        }
        Cell cell = site.cells.get(arrival.ref);
        Strand maker = cell == null ? null : cell.maker;
        if (strand.sinceDepthCheck != arrival.steps
                || isInApplication(strand)
                || (maker != null && isInApplication(maker))) {
            arrival.ticksUnderway++;
        }
        arrival.steps = strand.sinceDepthCheck;
        boolean underway = calledOn || strand.awaited != null || arrival.ticksUnderway >= TICKS_UNDERWAY;
        if (underway) {
            site.send(arrival.caller, new Underway(strand.id));
        }
        return underway;
    }

    /** Whether it computes, sleeps or waits for another object, rather than for the runtime or for its turn. */
    private static boolean isInApplication(Strand strand) {
        Thread thread = strand.thread;
        if (strand.isBlocked() || thread == null) {
            return !strand.head || strand.awaited != null;
        }
        return strand.mounted
                || (strand.frame != null && strand.filling == null && thread.getState() != Thread.State.RUNNABLE);
    }
}
