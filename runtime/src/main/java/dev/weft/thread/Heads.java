package dev.weft.thread;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.LongStream;

/** Hands a thread's head to another member, and takes it back. It tells each protocol that follows the head. */
final class Heads {
    private final Site site;
    private final Ledger ledger;
    private final SaveNotices notices;
    private final Heartbeats heartbeats;
    private final Interrupts interrupts;
    private final Fence fence;

    Heads(Site site, Ledger ledger, SaveNotices notices, Heartbeats heartbeats, Interrupts interrupts, Fence fence) {
        this.site = site;
        this.ledger = ledger;
        this.notices = notices;
        this.heartbeats = heartbeats;
        this.interrupts = interrupts;
        this.fence = fence;
    }

    /** The head leaves this member. */
    Baggage depart(Strand strand) {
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
                strand.trail.count,
                strand.trail.awayMillis,
                strand.deps,
                strand.anchors,
                strand.context);
    }

    /** The head arrives on this member, which has a Java thread for it. */
    void arrive(Strand strand, Baggage baggage, boolean returning) {
        ledger.expect(baggage.deps(), returning);
        strand.head = true;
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
        interrupts.reports.arrived(strand, baggage.reports(), baggage.awayMillis());
        strand.wake();
        fence.checkAnchors(strand);
    }

    /** Sends the call or return that carries the head. */
    void send(Strand strand, long to, Message message) {
        site.send(to, message);
        notices.sent(to, strand.deps);
        heartbeats.sent(strand, to);
        if (strand.isUrgent()) {
            site.loop.expectUrgent();
        }
    }
}
