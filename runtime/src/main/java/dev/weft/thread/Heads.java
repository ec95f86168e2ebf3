package dev.weft.thread;

import java.util.Objects;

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
    Outcall call(Route route, byte[] payload) {
        Strand strand = route.strand;
        Outcall call = strand.pushOutcall(route.owner, route.op == Op.ENTER);
        strand.setDeps(ledger.unsavedOf(strand.deps));
        Baggage baggage = depart(strand);
        int delay = route.delayMillis();
        send(
                strand,
                route.owner,
                new Message.Call(
                        strand.id,
                        strand.stack.depth(),
                        delay,
                        strand.footprint,
                        baggage,
                        route.op,
                        route.ref,
                        payload));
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
        strand.headLeaves();
        interrupts.reports.left(strand);
        int progressMillis = heartbeats.leaving(strand);
        return new Baggage(
                strand.clearInterrupt(),
                Permits.take(),
                strand.loading,
                progressMillis,
                strand.monitors.contended,
                strand.interrupts.raised(),
                strand.trail.count(),
                strand.deps,
                strand.locks.anchors(),
                strand.calls.context);
    }

    /** The head arrives on this member, which has a Java thread for it. */
    void arrive(Strand strand, Baggage baggage, boolean returning) {
        ledger.expect(baggage.deps(), returning);
        strand.headArrives(baggage, returning);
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
        Outcall call = Objects.requireNonNull(strand.calls.outcall);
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
