package dev.weft.thread.call;

import dev.weft.thread.base.LocalMember;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.function.IntFunction;

/** Takes in the calls and returns of other members, on the loop, and wakes or starts the Java thread that goes on. */
public final class Arrivals {

    private final LocalMember local;
    private final ThreadSegments segments;
    private final HeadMoves heads;
    private final LargeTransfers transfers;
    private final IntFunction<Op> ops;
    private final Runnable visit;

    public Arrivals(
            LocalMember local,
            ThreadSegments segments,
            HeadMoves heads,
            LargeTransfers transfers,
            Operations operations,
            IncomingCalls incoming) {
        this.local = local;
        this.segments = segments;
        this.heads = heads;
        this.transfers = transfers;
        this.ops = operations::withTag;
        this.visit = incoming::visit;
    }

    public void register(Inbox inbox) {
        inbox.on(Call.TAG, (from, in) -> called(from, Call.read(in, ops)));
        inbox.on(Return.TAG, (from, in) -> returned(from, Return.read(in)));
    }

    private void returned(long from, Return message) {
        transfers.headArrived(message.thread());
        ThreadSegment segment = segments.get(message.thread());
        if (segment == null
                || segment.death() != null
                || segment.calls.outcall() == null
                || segment.calls.outcall().target != from) {
            return;
        }
        segment.calls.outcall().answer(message.reply());
        if (segment.monitors.held() != null) {
            local.willUse(segment.monitors.held().ref); // its release probably comes next
        }
        heads.arrive(segment, message.baggage(), true);
    }

    private void called(long from, Call call) {
        transfers.headArrived(call.thread());
        ThreadSegment known = segments.get(call.thread());
        if ((known != null && known.death() != null)
                || heads.hasLostMember(call.callChain())
                || local.view().condemned().containsKey(call.thread())) {
            return; // the caller will hear of the same death or eviction
        }
        ThreadSegment segment = known != null ? known : segments.create(call.thread(), call.callChain());
        segment.receive(from, call);
        local.willUse(call.ref());

        Thread fresh = segment.thread() == null ? segments.newThread(segment, visit) : null;
        heads.arrive(segment, call.baggage(), false);
        if (fresh != null) {
            fresh.start();
        }
    }
}
