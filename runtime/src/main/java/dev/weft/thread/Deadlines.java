package dev.weft.thread;

import dev.weft.membership.View;
import dev.weft.thread.Message.Chase;
import dev.weft.thread.Message.Troubled;
import dev.weft.thread.Message.Underway;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Ends in time a call that a fault holds up (P6). The search for an owner, a new connection, a cold node's queue and a
 * save may each stay within their own limit, and still add up to more than a caller is promised.
 *
 * <p>Only the callee knows whether a call is slow because the application makes it so. So a call that is delayed, or that
 * leaves during trouble or just before its first sign, is <em>timed</em>: its thread fails 4 s after the call began,
 * unless by then it has returned with its saves, or the callee has vouched for it (see {@link Vouchers}). Other calls
 * cost nothing here.
 */
final class Deadlines {
    /** Trouble lasts this long after its last sign. */
    private static final long AFTERMATH_NANOS = 5_000 * Limits.MILLI;

    private static final long SIGN_NANOS = 500 * Limits.MILLI;

    /** A call that a fault held up from its start is younger than this at the first sign. */
    private static final long HINDSIGHT_NANOS = 1_500 * Limits.MILLI;

    /** {@code call} is null if the object is on this member. */
    private record Timed(Route route, long callee, Strand.@Nullable Outcall call) {}

    private final Site site;

    /** Each thread's latest timed call. One that has led to another is under way. */
    private final Map<Strand, Timed> timed = new LinkedHashMap<>();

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

    /** The call is about to leave. Returns its delay in milliseconds, which is above 0 if it is timed. */
    int leaving(Strand strand, Strand.Outcall call) {
        int delay = call.route.delayMillis();
        if (!needsTiming(call.route, delay)) {
            return delay;
        }
        waited(delay * Limits.MILLI);
        time(strand, new Timed(call.route, call.target, call));
        return Math.max(1, delay);
    }

    /** The call is about to run on this member. One that is part of a timed call needs no deadline of its own. */
    void staying(Strand strand, Route route) {
        if (needsTiming(route, route.delayMillis()) && site.vouchers.watchOwn(strand, route)) {
            time(strand, new Timed(route, site.self, null));
        }
    }

    private boolean needsTiming(Route route, int delayMillis) {
        return (delayMillis > 0 || troubled) && !route.op.isForShard();
    }

    private void time(Strand strand, Timed entry) {
        Timed earlier = timed.put(strand, entry);
        if (earlier != null) {
            earlier.route.timed = false;
        }
        entry.route.timed = true;
    }

    /** Something has had to wait that long for another member. */
    void waited(long nanos) {
        if (nanos > SIGN_NANOS) {
            noteFault();
        }
    }

    /** The strand has waited that long for an owner or a save. Its caller cannot tell that from a slow method. */
    void holdsUp(Strand strand, long nanos) {
        waited(nanos);
        if (nanos > SIGN_NANOS && strand.caller != 0) {
            waitingCallers.add(strand.caller);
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

    void told(long from, Underway message) {
        Strand strand = site.strands.get(message.thread());
        Timed entry = strand == null ? null : timed.get(strand);
        if (entry != null && entry.callee == from) {
            entry.route.timed = false;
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
        if (troubled && !lookedBack) {
            site.strands.values().forEach(strand -> chaseIfYoung(strand, now));
        }
        lookedBack = troubled;
        waitingCallers.forEach((long caller) -> site.send(caller, new Troubled()));
        waitingCallers.clear();
        timed.entrySet().removeIf(entry -> isSettled(entry.getKey(), entry.getValue(), now));
    }

    private void chaseIfYoung(Strand strand, long now) {
        Strand.Outcall call = strand.outcall;
        if (call == null || strand.head || strand.death != null || call.route.timed) {
            return;
        }
        if (now - call.route.sinceNanos < HINDSIGHT_NANOS && needsTiming(call.route, 0)) {
            time(strand, new Timed(call.route, call.target, call));
            site.send(call.target, new Chase(strand.id, call.route.ref));
        }
    }

    private boolean isSettled(Strand strand, Timed entry, long now) {
        if (!entry.route.timed || strand.death != null) {
            return true;
        }
        if (now - entry.route.dueNanos() <= 0) {
            return false;
        }
        if (!onlyAwaitsItsTurn(strand, entry)) {
            String reason = site.isGone(entry.callee)
                    ? "a call was held up for 4 s, and " + site.view().describeGone(entry.callee)
                    : "a call to " + site.nameOf(entry.callee) + " was held up for 4 s by a failure";
            site.fence.kill(strand, reason);
        }
        return true;
    }

    private boolean onlyAwaitsItsTurn(Strand strand, Timed entry) {
        boolean answered = entry.call != null && entry.call.reply != null;
        return answered && site.membership.leased() && !strand.deps.any(site.ledger.unsaved);
    }
}
