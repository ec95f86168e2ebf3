package dev.weft.thread;

import dev.weft.membership.View;
import dev.weft.thread.Message.Chase;
import dev.weft.thread.Message.Troubled;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Ends in time a call that a fault holds up (P6). The search for an owner, a new connection, a cold node's queue and a
 * save may each stay within their own limit, and still add up to more than a caller is promised.
 *
 * <p>Only the member that has the head knows whether a call is slow because the application makes it so. So a call that
 * is delayed, or that leaves during trouble or just before its first sign, is <em>timed</em>: its thread fails 4 s after
 * the call began, unless by then it has returned with its saves, or {@link Vouchers} have lifted the deadline. That covers
 * all the calls that it leads to, and holds whatever becomes of the members in between. Other calls cost nothing here.
 */
final class Deadlines {
    /** Trouble lasts this long after its last sign. */
    private static final long AFTERMATH_NANOS = 5_000 * Limits.MILLI;

    private static final long SIGN_NANOS = 500 * Limits.MILLI;

    /** A call that a fault held up from its start is younger than this at the first sign. */
    private static final long HINDSIGHT_NANOS = 1_500 * Limits.MILLI;

    private final Site site;

    private final Map<Strand, List<Route>> timed = new LinkedHashMap<>();

    /** Members whose calls are held up here, and who are told at the next tick. */
    private final LongOpenHashSet waitingCallers = new LongOpenHashSet();

    private long fenceEpoch;
    private long troubleNanos;
    private long faultNanos;
    private boolean troubled;

    /** Whether the calls that left just before this trouble are timed too. */
    private boolean lookedBack;

    Deadlines(Site site) {
        this.site = site;
        fenceEpoch = site.view().stableEpoch();
        faultNanos = site.loop.nanoTime();
    }

    /** The call is about to leave. Returns its delay in milliseconds. */
    int leaving(Strand strand, Route route) {
        int delay = route.delayMillis();
        if (needsTiming(route, delay)) {
            waited(delay * Limits.MILLI);
            time(strand, route);
        }
        return delay;
    }

    /** The call is about to run on this member. One that is part of a timed call needs no deadline of its own. */
    void staying(Strand strand, Route route) {
        int delay = route.delayMillis();
        if (needsTiming(route, delay) && !isTimed(strand)) {
            time(strand, route);
            site.vouchers.watch(strand, delay);
        }
    }

    private boolean needsTiming(Route route, int delayMillis) {
        return (delayMillis > 0 || troubled) && !route.op.isForShard();
    }

    private void time(Strand strand, Route route) {
        List<Route> routes = timed.computeIfAbsent(strand, _ -> new ArrayList<>(1));
        routes.removeIf(earlier -> earlier == route || !runs(earlier));
        routes.add(route);
        route.timed = true;
        strand.watched = true;
    }

    private static boolean runs(Route route) {
        return route.timed && !route.ended;
    }

    boolean isTimed(Strand strand) {
        return timed.getOrDefault(strand, List.of()).stream().anyMatch(Deadlines::runs);
    }

    void lift(Strand strand) {
        timed.getOrDefault(strand, List.of()).forEach(route -> route.timed = false);
    }

    /** Something has had to wait that long for another member. */
    void waited(long nanos) {
        if (nanos > SIGN_NANOS) {
            noteFault();
        }
    }

    /** The strand has waited that long for an owner or a save. Its callers cannot tell that from a slow method. */
    void holdsUp(Strand strand, long nanos) {
        waited(nanos);
        if (nanos > SIGN_NANOS) {
            waitingCallers.add(strand.id.origin());
            if (strand.caller != 0) {
                waitingCallers.add(strand.caller);
            }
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
        if (troubled && !lookedBack) {
            site.strands.values().forEach(strand -> chaseIfYoung(strand, now));
        }
        lookedBack = troubled;
        timed.entrySet().removeIf(of -> {
            of.getValue().removeIf(route -> isSettled(of.getKey(), route, now));
            return of.getValue().isEmpty();
        });
        waitingCallers.remove(site.self);
        waitingCallers.forEach((long caller) -> site.send(caller, new Troubled()));
        waitingCallers.clear();
    }

    private void chaseIfYoung(Strand strand, long now) {
        Route oldest = null;
        for (Route at = strand.route; at != null && now - at.sinceNanos < HINDSIGHT_NANOS; at = at.outer) {
            oldest = at;
        }
        if (oldest != null && !oldest.timed && strand.death == null && needsTiming(oldest, 0)) {
            time(strand, oldest);
            site.vouchers.chased(new Chase(strand.id));
        }
    }

    private boolean isSettled(Strand strand, Route route, long now) {
        if (!runs(route) || strand.death != null) {
            return true;
        }
        if (now - route.dueNanos() <= 0) {
            // This member may be the next to fail, so the origin must keep the time too.
            if (strand.outcall != null && site.links.overdueNanos(strand.outcall.target) > SIGN_NANOS) {
                waitingCallers.add(strand.id.origin());
            }
            return false;
        }
        route.timed = false;
        if (!onlyAwaitsItsTurn(strand, route)) {
            site.fence.kill(strand, "a call to " + route.ref + " was held up for 4 s by a failure" + where(route));
        }
        return true;
    }

    private boolean onlyAwaitsItsTurn(Strand strand, Route route) {
        boolean answered =
                strand.head && strand.route == route && strand.incoming == null && route.owner != 0 && !route.isHere();
        return answered && Vouchers.isQueued(strand) && !strand.deps.any(site.ledger.unsaved);
    }

    private String where(Route route) {
        long owner = route.owner;
        return owner == 0 ? "" : site.isGone(owner) ? ": " + site.nameOf(owner) : "; it went to " + site.nameOf(owner);
    }
}
