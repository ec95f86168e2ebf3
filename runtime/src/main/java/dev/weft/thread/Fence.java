package dev.weft.thread;

import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.Message.Dead;
import dev.weft.thread.Message.Stopped;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.LinkedHashMap;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Declares threads dead, stops them, and frees their monitors once no part of them can run (P6, P7).
 *
 * <pre>
 * alive -> dead     its footprint or a callee is evicted; the view condemns it; a member says Dead; or this member
 *                   gives up on it. The member tells all of the footprint that it knows, and the callees.
 * dead -> listed    a view shows the death, as an eviction or, on request, a condemnation. That view's fence epoch is
 *                   the thread's. Every member with a part of the thread finds out from the same view or from Dead.
 * dead -> stopped   its Java thread has left all shared calls and monitors, or is reported stuck in library code.
 * listed and stopped -> fenced
 *                   the epoch is stable and no member reports the thread stuck. {@link Rollbacks} clears up after it.
 * </pre>
 *
 * <p>This class makes the first two changes, and {@link DeadWatch} the others.
 */
final class Fence {
    private static final Logger LOG = LoggerFactory.getLogger(Fence.class);

    /** Longer than a message of a condemned thread can be in flight between two members that both stay. */
    private static final long REMEMBER_NANOS = 60_000 * Limits.MILLI;

    private final Site site;

    private final DeadWatch dead;
    private final Casualties casualties;
    private final LinkedHashMap<ThreadId, Long> condemnedAt = new LinkedHashMap<>();
    private long fenceEpoch = -1;
    private long stableEpoch;

    Fence(Site site) {
        this.site = site;
        casualties = new Casualties(site, this);
        dead = new DeadWatch(site, casualties);
    }

    /** Gives up on the thread for a reason that no view shows yet. */
    void kill(Strand strand, String reason) {
        die(strand, reason, false);
    }

    /** As {@link #kill}, for a thread in a shard whose generation has risen. */
    void killBeforeFailover(Strand strand, String reason) {
        Death death = die(strand, reason, false);
        death.holdsUpBarrier = true;
        dead.request(strand, death);
    }

    private Death die(Strand strand, String reason, boolean listed) {
        Death death = strand.death;
        if (death == null) {
            death = new Death(reason, site.loop.nanoTime(), strand.footprint.monitors());
            strand.death = death;
            LOG.debug("thread {} failed: {}", strand.id, reason);
            tellOthers(strand, death, listed);
            death.after = site.view().fenceEpoch();
            site.interrupts.arrived(strand);
            strand.wake();
            dead.alert(strand, death);
        }
        if (listed && death.epoch == 0) {
            death.epoch = site.view().fenceEpoch();
        }
        dead.watch(strand);
        return death;
    }

    private void tellOthers(Strand strand, Death death, boolean listed) {
        LongOpenHashSet others = new LongOpenHashSet(strand.anchors);
        for (int i = 0; i < strand.footprint.size(); i++) {
            others.add(strand.footprint.member(i));
        }
        for (Strand.Outcall call = strand.outcall; call != null; call = call.outer) {
            others.add(call.target);
        }
        others.remove(site.self);
        for (long other : others) {
            if (!site.isGone(other)) {
                death.unconfirmed.add(other);
                site.send(other, new Dead(strand.id, listed, death.reason));
            }
        }
    }

    void told(long from, Dead message) {
        casualties.told(from, message);
    }

    /** Takes up what {@link #told} has queued. */
    void believe(long from, Dead message) {
        Strand strand = site.strands.get(message.thread());
        if (strand == null) {
            site.send(from, new Stopped(message.thread(), false));
        } else {
            die(strand, message.reason(), message.listed()).askers.add(from);
        }
    }

    void confirmed(long from, Stopped message) {
        Strand strand = site.strands.get(message.thread());
        if (strand != null && strand.death != null) {
            Death death = strand.death;
            death.unconfirmed.rem(from);
            death.stuckAt.rem(from);
            if (message.stuck()) {
                death.stuckAt.add(from);
            }
            if (death.unconfirmed.isEmpty()) {
                dead.watch(strand);
            }
        }
    }

    void viewChanged(View view) {
        long now = site.loop.nanoTime();
        while (!condemnedAt.isEmpty() && now - condemnedAt.firstEntry().getValue() > REMEMBER_NANOS) {
            condemnedAt.pollFirstEntry();
        }
        boolean fenced = view.fenceEpoch() != fenceEpoch;
        boolean moved = fenced || view.stableEpoch() != stableEpoch || casualties.anyGone();
        if (fenced) {
            view.condemned().forEach((thread, reason) -> {
                condemnedAt.putLast(thread, now);
                Strand strand = site.strands.get(thread);
                if (strand != null) {
                    die(strand, reason, true);
                }
            });
        }
        fenceEpoch = view.fenceEpoch();
        stableEpoch = view.stableEpoch();
        casualties.viewChanged(view, fenced);
        dead.viewChanged(view, moved);
    }

    /** The view shows that a member that the thread needs is gone. */
    void lost(Strand strand, long member) {
        die(strand, site.view().describeGone(member), true);
    }

    /** An evicted member that the footprint names, or 0. */
    long goneFrom(Footprint footprint) {
        for (int i = 0; i < footprint.size(); i++) {
            if (site.isGone(footprint.member(i))) {
                return footprint.member(i);
            }
        }
        return 0;
    }

    /** Only the head knows which anchors are current. */
    void checkAnchors(Strand strand) {
        for (long anchor : strand.anchors) {
            if (site.isGone(anchor)) {
                kill(strand, site.view().describeGone(anchor));
            }
        }
    }

    boolean hasFoundTheDead() {
        return casualties.areAllFound();
    }

    boolean wasCondemned(ThreadId thread) {
        return !condemnedAt.isEmpty() && condemnedAt.containsKey(thread);
    }

    boolean isStuckIn(Ref ref) {
        return dead.isStuckIn(ref);
    }

    /** The member's locks may have moved already, so its threads get no grace inside them. */
    void expelled(String reason) {
        for (Strand strand : List.copyOf(site.strands.values())) {
            die(strand, reason, true).skipHandlers = true;
        }
    }

    void tick() {
        dead.tick();
    }

    void checkSoon() {
        dead.checkSoon();
    }

    /** Repeats the last report to the barrier, with the loans that are unclaimed now. */
    void reportLoans() {
        dead.repeatReport();
    }
}
