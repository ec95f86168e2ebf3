package dev.weft.thread;

import dev.weft.thread.Message.Call;
import dev.weft.thread.Message.Return;

/** Takes in the calls and returns of other members, on the loop, and wakes or starts the Java thread that goes on. */
final class Arrivals {

    private final Site site;
    private final Strands strands;
    private final Heads heads;
    private final Pieces pieces;
    private final IncomingCalls incoming;

    Arrivals(Site site, Strands strands, Heads heads, Pieces pieces, IncomingCalls incoming) {
        this.site = site;
        this.strands = strands;
        this.heads = heads;
        this.pieces = pieces;
        this.incoming = incoming;
    }

    void returned(long from, Return message) {
        pieces.headArrived(message.thread());
        Strand strand = strands.get(message.thread());
        if (strand == null
                || strand.death != null
                || strand.calls.outcall == null
                || strand.calls.outcall.target != from) {
            return;
        }
        strand.calls.outcall.answer(message.reply());
        if (strand.monitors.held != null) {
            site.willUse(strand.monitors.held.ref); // its release probably comes next
        }
        heads.arrive(strand, message.baggage(), true);
    }

    void called(long from, Call call) {
        pieces.headArrived(call.thread());
        Strand known = strands.get(call.thread());
        if ((known != null && known.death != null) || heads.hasLostMember(call.footprint())) {
            return; // the caller will hear of the same death or eviction
        }
        Strand strand = known != null ? known : strands.create(call.thread(), call.footprint());
        strand.receive(from, call);
        site.willUse(call.ref());

        Thread fresh = strand.thread == null ? strands.newThread(strand, () -> incoming.visit(strand)) : null;
        heads.arrive(strand, call.baggage(), false);
        if (fresh != null) {
            fresh.start();
        }
    }
}
