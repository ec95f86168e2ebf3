package dev.weft.thread;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.thread.Message.Call;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs each call that {@link Arrivals} has taken in, on its thread's one Java thread here, and sends the reply. */
final class IncomingCalls {
    /** A call from another member. It is the step that finds the object, and then the one that sends the reply. */
    private final class Incoming extends Route implements BooleanSupplier {
        final long caller;

        /** The depth of the call that this one runs on top of. */
        final int depthBelow;

        @Nullable
        Reply reply;

        /** The strand still needs its Java thread once the head has left. */
        boolean keepsThread;

        Incoming(Strand strand, Call call) {
            super(strand, call.op(), call.ref(), call.delayMillis());
            caller = strand.calls.caller;
            depthBelow = strand.stack.depth();
        }

        @Override
        public boolean getAsBoolean() {
            return reply == null ? takeUp(this) : answer(this, reply);
        }
    }

    private final Application app;
    private final Strands strands;
    private final Owners owners;
    private final Heads heads;
    private final Pieces pieces;
    private final Operations operations;
    private final Joins joins;
    private final QueueReports queueReports;

    IncomingCalls(
            Application app,
            Strands strands,
            Owners owners,
            Heads heads,
            Pieces pieces,
            Operations operations,
            Joins joins,
            QueueReports queueReports) {
        this.app = app;
        this.strands = strands;
        this.owners = owners;
        this.heads = heads;
        this.pieces = pieces;
        this.operations = operations;
        this.joins = joins;
        this.queueReports = queueReports;
    }

    /** The life of a Java thread that was made for an incoming call. It outlasts the call only while pinned. */
    void visit(Strand strand) {
        try {
            while (serve(strand)) {
                strand.await(() -> strand.calls.incoming != null);
            }
        } catch (ThreadFailedError e) {
            abandon(strand);
        }
    }

    private void abandon(Strand strand) {
        try (var _ = strand.site.loop.lock()) {
            strand.calls.clearIncoming();
            strand.detachThread();
        }
    }

    /** Runs the incoming call and sends the head back. Returns whether the strand still needs its Java thread. */
    boolean serve(Strand strand) {
        Call message = Objects.requireNonNull(strand.calls.incoming);
        Incoming call = new Incoming(strand, message);
        strand.stack.setDepth(message.depth());
        ThreadContext.Attached attached = app.context().attach(strand.calls.context);
        Reply reply;
        try {
            byte[] payload = pieces.whole(strand, call.op, message.payload());
            strand.await(call);
            reply = call.isHere() ? operations.run(call, payload) : Reply.of(Reply.Kind.MOVED, call.owner);
        } catch (RuntimeException | Error e) {
            reply = refusal(strand, e);
        } finally {
            strand.stack.setDepth(call.depthBelow);
            strand.calls.setContext(attached == null ? Reply.EMPTY : attached.detach());
        }
        call.reply = pieces.sendAhead(strand, call.caller, call.op, reply);
        strand.await(call);
        return call.keepsThread;
    }

    private boolean takeUp(Incoming call) {
        Strand strand = call.strand;
        if (strand.calls.incoming != null) {
            strand.calls.clearIncoming();
            queueReports.waited(strand.id, call.sinceNanos - strand.calls.calledNanos);
        }
        return owners.find(call);
    }

    private static Reply refusal(Strand strand, Throwable thrown) {
        OutOfMemory.inRuntime(thrown);
        strand.checkAlive();
        return Reply.of(
                Reply.Kind.REFUSED, thrown instanceof RefusedError ? "" + thrown.getMessage() : thrown.toString());
    }

    private boolean answer(Incoming call, Reply reply) {
        if (!heads.answer(call.strand, call.caller, reply)) {
            return false;
        }
        call.keepsThread = headLeft(call.strand);
        return true;
    }

    private boolean headLeft(Strand strand) {
        strand.footprint.leave(strand.site.self, strand.calls.outcall == null ? 0 : strand.calls.outcall.footprint);
        if (strand.calls.outcall != null) {
            return true;
        }
        if (strand.locks.held() > 0) {
            joins.watch(strand);
            return true;
        }
        joins.unwatch(strand);
        strand.detachThread();
        if (strand.monitors.held == null) {
            strands.remove(strand);
        }
        return false;
    }
}
