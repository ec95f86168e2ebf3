package dev.weft.thread.call;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.thread.api.Application;
import dev.weft.thread.call.Calls.Outgoing;
import dev.weft.thread.call.Resumption.Awaited;
import dev.weft.thread.call.Resumption.ForTails;
import dev.weft.thread.call.Resumption.Outcome;
import dev.weft.thread.call.Splice.KeptStub;
import dev.weft.thread.call.Splice.OpenCall;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CancellationException;

/**
 * Ends a call that has been given stubs in a {@link Splice}. Each is resumed in its object with the reply of the one before, by a call of its
 * own, and the last one's reply is the answer. The caller's frame sees only that. It runs on the segment's own thread, without the lock.
 */
final class Keepers {
    private final Application app;
    private final Calls calls;

    Keepers(Application app, Calls calls) {
        this.app = app;
        this.calls = calls;
    }

    /** The call that the keeper has taken over has returned, or its frame has been rewound to a later one. May give {@link Reply#UNWOUND}. */
    Reply run(Outgoing keeper) {
        CallEdits edits = keeper.edits;
        ArrayDeque<KeptStub> stubs = Objects.requireNonNull(edits.stubs);
        Outgoing last = edits.inner == null ? keeper : edits.inner;
        Reply reply = last == keeper ? Objects.requireNonNull(keeper.reply) : proceed(last);
        while (!reply.isUnwound()) {
            OpenCall spliced = last.edits.spliced;
            Ref callee = spliced == null ? last.ref : spliced.ref();
            if (spliced != null && reply.kind() == Reply.Kind.MOVED) {
                last = calls.beginInner(
                        keeper, callee, spliced.request().length == 0 ? reply.echo() : spliced.request());
            } else if (stubs.isEmpty()) {
                return reply.kind() == Reply.Kind.DONE ? reply : Reply.done(Journeys.outcomeOf(app, reply));
            } else {
                last = resume(keeper, stubs.pop(), new Outcome(callee, Journeys.outcomeOf(app, reply)));
            }
            reply = proceed(last);
        }
        return reply;
    }

    private Outgoing resume(Outgoing keeper, KeptStub stub, Outcome outcome) {
        try (var _ = keeper.segment.loop().lock()) {
            keeper.segment.popOwnEntries(); // the stub's holds must be on top
        }
        Awaited awaited = stub.isTails() ? new ForTails(outcome.reply()) : outcome;
        Outgoing call = calls.beginInner(
                keeper,
                stub.object(),
                new Resumption(stub.frame(), stub.term(), stub.ownsHold(), stub.holds(), awaited).toBytes());
        call.handOver(stub.holds());
        return call;
    }

    /** What a call would have thrown in a stub's frame becomes its reply again. */
    private Reply proceed(Outgoing inner) {
        try {
            return calls.resume(inner);
        } catch (RefusedError e) {
            return Reply.of(Reply.Kind.REFUSED, "" + e.getMessage());
        } catch (CancellationException e) {
            return Reply.of(Reply.Kind.CANCELLED, "" + e.getMessage());
        }
    }

    /** A call that has to do with moved frames is over. A stub that is left would never end, nor would its holds. */
    static void end(Outgoing call) {
        ThreadSegment segment = call.segment;
        CallEdits edits = call.edits;
        try (var _ = segment.loop().lock()) {
            CallChain chain = segment.callChain();
            if (edits.stubs != null) {
                if (!edits.stubs.isEmpty() || chain.countHolds(chain.size()) > edits.holdsBelow) {
                    segment.kill("its call in " + call.ref + " has moved, and could not be resumed");
                }
                chain.cutToHolds(edits.holdsBelow);
            }
            segment.popOwnEntries();
        }
    }
}
