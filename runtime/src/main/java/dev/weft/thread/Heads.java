package dev.weft.thread;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.LongStream;

/** Hands a thread's head to another member, and takes it back. It tells each protocol that follows the head. */
final class Heads {
    private final Site site;
    private final Ledger ledger;
    private final Causality causality;
    private final SaveNotices notices;
    private final Heartbeats heartbeats;
    private final Interrupts interrupts;
    private final Fence fence;

    Heads(
            Site site,
            Ledger ledger,
            Causality causality,
            SaveNotices notices,
            Heartbeats heartbeats,
            Interrupts interrupts,
            Fence fence) {
        this.site = site;
        this.ledger = ledger;
        this.causality = causality;
        this.notices = notices;
        this.heartbeats = heartbeats;
        this.interrupts = interrupts;
        this.fence = fence;
    }

    /** Whether the strand may {@link #call} that member without {@link #beforeCall}. Under the lock. */
    boolean mayCallAtOnce(Strand strand, long callee) {
        return causality.mayCallAtOnce(strand, callee);
    }

    /** May wait for the strand's saves. Without the lock. */
    void beforeCall(Strand strand, long callee) {
        causality.beforeCall(strand, callee);
    }

    /** Sends the head to the route's owner, and returns the strand's new innermost outcall. */
    Strand.Outcall call(Route route, byte[] payload) {
        Strand strand = route.strand;
        int before = strand.footprint.size();
        if (!strand.footprint.names(site.self)) {
            strand.footprint.push(site.self, 0);
        }
        Strand.Outcall call = new Strand.Outcall(strand, route.owner, before, route.op == Op.ENTER);
        strand.outcall = call;
        strand.deps = ledger.unsavedOf(strand.deps);
        Baggage baggage = depart(strand);
        int delay = route.delayMillis();
        send(
                strand,
                route.owner,
                new Message.Call(
                        strand.id, strand.depth, delay, strand.footprint, baggage, route.op, route.ref, payload));
        return call;
    }

    /** A step: done once the head has gone back to its caller. */
    boolean answer(Strand strand, long caller, Reply reply) {
        if (!causality.mayReturn(strand, caller)) {
            return false;
        }
        send(strand, caller, new Message.Return(strand.id, depart(strand), reply));
        return true;
    }

    /** Whether a head that comes with this footprint is of a dead thread, and must be turned away. */
    boolean hasLostMember(Footprint footprint) {
        return fence.goneFrom(footprint) != 0;
    }

    private Baggage depart(Strand strand) {
        strand.head = false;
        strand.inherit();
        interrupts.reports.left(strand);
        if (strand.pins > 0 || strand.anchors.length > 0) {
            LongStream others = Arrays.stream(strand.anchors).filter(anchor -> anchor != site.self);
            strand.anchors = (strand.pins > 0 ? LongStream.concat(others, LongStream.of(site.self)) : others).toArray();
        }
        int progressMillis = heartbeats.leaving(strand);
        return new Baggage(
                strand.clearInterrupt(),
                Permits.take(),
                strand.loading,
                progressMillis,
                strand.contended,
                strand.raised,
                strand.trail.count(),
                strand.deps,
                strand.anchors,
                strand.context);
    }

    /** The head arrives on this member, which has a Java thread for it. */
    void arrive(Strand strand, Baggage baggage, boolean returning) {
        ledger.expect(baggage.deps(), returning);
        strand.head = true;
        strand.hurried = returning && !Arrays.equals(strand.raised, baggage.raised());
        strand.raised = baggage.raised();
        strand.contended = baggage.contended();
        strand.deps = baggage.deps();
        strand.anchors = baggage.anchors();
        strand.context = baggage.context();
        strand.loading = baggage.loading();
        heartbeats.arrived(strand, baggage.progressMillis());
        if (baggage.permit()) {
            Permits.give(Objects.requireNonNull(strand.thread));
        }
        if (baggage.interrupted()) {
            strand.raise();
        }
        interrupts.arrived(strand);
        interrupts.reports.arrived(strand, baggage.reports());
        if (!(returning && goesOnToSettle(strand) && causality.beginsToSettle(strand))) {
            strand.wake();
        }
        fence.checkAnchors(strand);
    }

    /** Whether the call that has returned is one of the thread's own code, which must wait for all its saves next. */
    private static boolean goesOnToSettle(Strand strand) {
        Strand.Outcall call = Objects.requireNonNull(strand.outcall);
        return strand.life != null
                && strand.frame == null
                && call.outer == null
                && !call.enters
                && Objects.requireNonNull(call.reply).kind() == Reply.Kind.DONE;
    }

    private void send(Strand strand, long to, Message message) {
        site.send(to, message);
        notices.sent(to, strand.deps);
        heartbeats.sent(strand, to);
        if (strand.isUrgent()) {
            site.loop.expectUrgent();
        }
    }
}
