package dev.weft.thread;

import dev.weft.model.ThreadId;
import dev.weft.thread.Message.Doubt;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Fails the threads whose callee has fallen silent (P6). A caller's error does not wait for an eviction; only its locks do.
 *
 * <p>Only its caller knows that a member is in a chain, and that caller may be the next to be lost. So it tells the
 * thread's origin of a silence early, and the origin keeps the time too, until the doubt is withdrawn. If the caller is
 * lost even sooner, its own silence began soon after its callee's, and an old call's shorter patience makes up for that.
 */
final class Silences {
    /** A callee is in doubt once it has been silent for this long, and has missed a probe. */
    private static final long DOUBT_NANOS = 1_000 * Limits.MILLI;

    private static final long PROBE_NANOS = 200 * Limits.MILLI;

    /** In a small cluster a callee is probed after 0.75 s, so this still leaves it a whole lease to answer. */
    private static final long OLD_CALL_PATIENCE_NANOS = 3_250 * Limits.MILLI;

    /** One member's doubt of its callee, in one of this origin's threads. */
    private record Heard(long caller, long callee, ThreadId thread) {}

    private final Site site;

    /** Outstanding calls, by callee. */
    private final Long2IntOpenHashMap outstanding = new Long2IntOpenHashMap();

    /** The callees in doubt, with the threads whose origins have been told. */
    private final Map<Long, Set<ThreadId>> doubted = new HashMap<>();

    /** When each silence began, by this member's clock. */
    private final Map<Heard, Long> heard = new LinkedHashMap<>();

    private final Slices<Strand> scan;
    private boolean scanDue;
    private long lastTickNanos;

    Silences(Site site) {
        this.site = site;
        scan = new Slices<>(site, this::examine, () -> {});
        lastTickNanos = site.loop.nanoTime();
    }

    /** A call to the member has left, or ended. */
    void count(long callee, int change) {
        outstanding.addTo(callee, change);
        site.expect(callee, change);
    }

    /** The thread may now leave this member, after which nothing that befalls it here may fail the thread. */
    void returned(long callee, ThreadId thread) {
        Set<ThreadId> told = doubted.isEmpty() ? null : doubted.get(callee);
        if (told != null && told.remove(thread)) {
            withdraw(callee, thread);
        }
    }

    void told(long from, Doubt doubt) {
        Heard key = new Heard(from, doubt.callee(), doubt.thread());
        if (doubt.silentMillis() == 0) {
            heard.remove(key);
        } else {
            heard.put(key, site.loop.nanoTime() - doubt.silentMillis() * Limits.MILLI);
        }
    }

    void tick() {
        // Any word would restart the silence after which callers give up on a member without a lease.
        boolean maySpeak = site.membership.leased();
        if (maySpeak) {
            doubted.entrySet().removeIf(of -> isCleared(of.getKey(), of.getValue()));
        }
        outstanding.values().removeIf((int count) -> count == 0);
        for (long callee : outstanding.keySet().toLongArray()) {
            site.trouble.waited(site.links.overdueNanos(callee));
            if (maySpeak && isInDoubt(callee) && !doubted.containsKey(callee)) {
                doubted.put(callee, new LinkedHashSet<>());
                scanDue = true;
            }
            scanDue |= site.links.silenceNanos(callee) > leastPatienceNanos();
        }
        if (scanDue && !scan.isUnderWay()) {
            scanDue = false;
            scan.run(site.strands.values());
        }
        heard.entrySet().removeIf(of -> isOver(of.getKey(), of.getValue()));
        lastTickNanos = site.loop.nanoTime();
    }

    private boolean isInDoubt(long callee) {
        return site.links.silenceNanos(callee) > DOUBT_NANOS && site.links.overdueNanos(callee) > PROBE_NANOS;
    }

    private boolean isCleared(long callee, Set<ThreadId> told) {
        boolean cleared = !isInDoubt(callee);
        if (cleared) {
            told.forEach(thread -> withdraw(callee, thread));
        }
        return cleared;
    }

    private void withdraw(long callee, ThreadId thread) {
        site.send(thread.origin(), new Doubt(thread, callee, 0));
    }

    private void examine(Strand strand) {
        for (Strand.Outcall call = strand.outcall; call != null && strand.death == null; call = call.outer) {
            long silence = site.links.silenceNanos(call.target);
            Set<ThreadId> told = doubted.get(call.target);
            if (silence > Limits.PATIENCE_NANOS || (silence > leastPatienceNanos() && isInOldCall(strand))) {
                giveUp(strand, site.self, call.target);
            } else if (told != null
                    && silence > 0
                    && call.reply == null
                    && strand.life == null
                    && told.add(strand.id)) {
                int millis = (int) Math.ceilDiv(silence, Limits.MILLI);
                site.send(strand.id.origin(), new Doubt(strand.id, call.target, millis));
            }
        }
    }

    private long leastPatienceNanos() {
        return site.view().isLarge() ? Limits.PATIENCE_NANOS : OLD_CALL_PATIENCE_NANOS;
    }

    /** A younger call cannot have lost a member further on for longer than its own age. */
    private boolean isInOldCall(Strand strand) {
        Route outermost = strand.route;
        while (outermost != null && outermost.outer != null) {
            outermost = outermost.outer;
        }
        return outermost != null && site.loop.nanoTime() - outermost.sinceNanos > Limits.PATIENCE_NANOS;
    }

    /** It goes by the last tick, so that a withdrawal that has waited through a pause of this member is read first. */
    private boolean isOver(Heard doubt, long sinceNanos) {
        boolean over = lastTickNanos - sinceNanos > Limits.PATIENCE_NANOS - Limits.TICK_NANOS;
        Strand strand = site.strands.get(doubt.thread);
        if (over && strand != null && strand.death == null) {
            giveUp(strand, doubt.caller, doubt.callee);
        }
        return over || strand == null;
    }

    private void giveUp(Strand strand, long caller, long callee) {
        site.fence.kill(strand, site.nameOf(callee) + " has not answered " + site.nameOf(caller) + " for over 3 s");
    }
}
