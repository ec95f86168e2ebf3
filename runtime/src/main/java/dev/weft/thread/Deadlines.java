package dev.weft.thread;

import dev.weft.thread.Message.Chase;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Ends in time a call that a fault holds up (P6). The search for an owner, a new connection, a cold node's queue and a
 * save may each stay within their own limit, and still add up to more than a caller is promised.
 *
 * <p>Only the member that has the head knows whether a call is slow because the application makes it so. So a call that
 * is delayed, or that leaves during {@link Trouble} or just before its first sign, is <em>timed</em>: its thread fails 4 s after
 * the call began, unless by then it has returned with its saves, or {@link Vouchers} have lifted the deadline. That covers
 * all the calls that it leads to, and holds whatever becomes of the members in between. Other calls cost nothing here.
 */
final class Deadlines {
    /** A call that a fault held up from its start is younger than this at the first sign. */
    private static final long HINDSIGHT_NANOS = 2_000 * Limits.MILLI;

    /** It counts as no older than this, so that it can outlast a pause and be vouched for. Its error still comes in 5 s. */
    private static final long OLDEST_NANOS = 1_500 * Limits.MILLI;

    /** This leaves the oldest of those calls time to be vouched for. */
    private static final long LOOK_BACK_WITHIN_NANOS = 300 * Limits.MILLI;

    /** A call that has met this much overload, and no recovery, is only slow. */
    private static final long OVERLOAD_NANOS = 1_500 * Limits.MILLI;

    private final Site site;

    private final Map<Strand, List<Route>> timed = new LinkedHashMap<>();

    private boolean wasTroubled;
    private long firstSignNanos;

    /** Whether the calls that left just before this trouble have yet to be timed. */
    private boolean owesLookBack;

    Deadlines(Site site) {
        this.site = site;
    }

    /** The call is about to leave. Returns its delay in milliseconds. */
    int leaving(Strand strand, Route route) {
        int delay = route.delayMillis();
        if (needsTiming(route, delay)) {
            site.trouble.waited(delay * Limits.MILLI);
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
        return (delayMillis > 0 || site.trouble.isOn()) && !route.op.isForShard();
    }

    private void time(Strand strand, Route route) {
        List<Route> routes = timed.computeIfAbsent(strand, _ -> new ArrayList<>(1));
        routes.removeIf(earlier -> earlier == route || !runs(earlier));
        routes.add(route);
        if (!route.timed) {
            route.timed = true;
            route.overloadedBefore = site.trouble.overloadedNanos();
        }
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

    void tick() {
        long now = site.loop.nanoTime();
        lookBack(now);
        timed.entrySet().removeIf(of -> {
            of.getValue().removeIf(route -> isSettled(of.getKey(), route, now));
            return of.getValue().isEmpty();
        });
    }

    /** Threads that a loss kills need no chase, and may be most, so they are found first. */
    private void lookBack(long now) {
        boolean troubled = site.trouble.isOn();
        if (troubled && !wasTroubled) {
            firstSignNanos = now;
            owesLookBack = true;
        }
        wasTroubled = troubled;
        if (owesLookBack && (site.fence.hasFoundTheDead() || now - firstSignNanos >= LOOK_BACK_WITHIN_NANOS)) {
            owesLookBack = false;
            Slices.scan(site, this::chaseIfYoung, () -> {});
        }
    }

    private void chaseIfYoung(Strand strand) {
        Route oldest = null;
        for (Route at = strand.route; at != null && firstSignNanos - at.sinceNanos < HINDSIGHT_NANOS; at = at.outer) {
            oldest = at;
        }
        if (oldest != null && !oldest.timed && strand.death == null && needsTiming(oldest, 0)) {
            oldest.reprieveNanos = Math.max(0, firstSignNanos - oldest.sinceNanos - OLDEST_NANOS);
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
            if (strand.outcall != null) {
                site.trouble.holdsUp(strand, site.links.overdueNanos(strand.outcall.target));
            }
            return false;
        }
        route.timed = false;
        if (!onlyAwaitsItsTurn(strand, route) && !isSlowedByOverload(route)) {
            site.fence.kill(strand, "a call to " + route.ref + " was held up for 4 s by a failure" + where(route));
        }
        return true;
    }

    private boolean onlyAwaitsItsTurn(Strand strand, Route route) {
        boolean answered =
                strand.head && strand.route == route && strand.incoming == null && route.owner != 0 && !route.isHere();
        Strand.Outcall call = strand.outcall;
        boolean inCallback = call != null && call.reply == null && call.target == route.owner;
        return answered && !inCallback && Vouchers.isQueued(strand) && !strand.deps.any(site.ledger.unsaved);
    }

    private boolean isSlowedByOverload(Route route) {
        return site.trouble.overloadedNanos() - route.overloadedBefore >= OVERLOAD_NANOS
                && !site.trouble.wasRecoveringAt(route.sinceNanos);
    }

    private String where(Route route) {
        long owner = route.owner;
        return owner == 0 ? "" : site.isGone(owner) ? ": " + site.nameOf(owner) : "; it went to " + site.nameOf(owner);
    }
}
