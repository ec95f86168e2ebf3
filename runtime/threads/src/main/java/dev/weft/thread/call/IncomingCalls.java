package dev.weft.thread.call;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.inspect.MethodName;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.ThreadContext;
import dev.weft.thread.head.OpenCalls.ResultGate;
import dev.weft.thread.jvm.OutOfMemory;
import dev.weft.thread.lifecycle.Joins;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.Reply;
import dev.weft.thread.metrics.QueueReports;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs each call that {@link Arrivals} has taken in, on its thread's one Java thread here, and sends the reply. */
public final class IncomingCalls {
    /** A call from another member. It is the step that finds the object, and then the one that sends the reply. */
    private final class Incoming extends Route implements BooleanSupplier, ResultGate {
        final long caller;

        /** The depth of the call that this one runs on top of. */
        final int depthBelow;

        @Nullable
        Reply reply;

        /** The segment still needs its Java thread once the head has left. */
        boolean keepsThread;

        Incoming(ThreadSegment segment, Call call) {
            super(segment, call.op(), call.ref(), call.delayMillis());
            caller = segment.calls.caller();
            depthBelow = segment.stack.depth();
        }

        @Override
        public void await(MethodName method) {
            transfers.awaitRoom(segment, caller, method);
        }

        @Override
        public boolean getAsBoolean() {
            return reply == null ? takeUp(this) : answer(this, reply);
        }
    }

    private final Application app;
    private final ThreadSegments segments;
    private final Owners owners;
    private final HeadMoves heads;
    private final LargeTransfers transfers;
    private final Operations operations;
    private final Joins joins;
    private final QueueReports queueReports;

    public IncomingCalls(
            Application app,
            ThreadSegments segments,
            Owners owners,
            HeadMoves heads,
            LargeTransfers transfers,
            Operations operations,
            Joins joins,
            QueueReports queueReports) {
        this.app = app;
        this.segments = segments;
        this.owners = owners;
        this.heads = heads;
        this.transfers = transfers;
        this.operations = operations;
        this.joins = joins;
        this.queueReports = queueReports;
    }

    /** The life of a Java thread that was made for an incoming call. It outlasts the call only while pinned. */
    void visit() {
        ThreadSegment segment = Objects.requireNonNull(ThreadSegments.of(Thread.currentThread()));
        try {
            while (serve(segment)) {
                segment.await(() -> segment.calls.incoming() != null);
            }
        } catch (ThreadFailedError e) {
            abandon(segment);
        }
    }

    private void abandon(ThreadSegment segment) {
        try (var _ = segment.loop().lock()) {
            segment.calls.clearIncoming();
            segment.detachThread();
        }
    }

    /** Runs the incoming call and sends the head back. Returns whether the segment still needs its Java thread. */
    boolean serve(ThreadSegment segment) {
        Call message = Objects.requireNonNull(segment.calls.incoming());
        Incoming call = new Incoming(segment, message);
        segment.stack.setDepth(message.depth());
        ThreadContext.Attached attached = app.invoking().context().attach(segment.calls.context());
        ResultGate outerGate = segment.calls.setResultGate(call);
        Reply reply;
        try {
            byte[] payload = transfers.whole(segment, call.op, message.payload());
            segment.await(call);
            reply = call.isHere() ? operations.run(call, payload) : Reply.of(Reply.Kind.MOVED, call.owner);
        } catch (RuntimeException | Error e) {
            reply = refusal(segment, e);
        } finally {
            segment.stack.setDepth(call.depthBelow);
            segment.calls.setResultGate(outerGate);
            segment.calls.setContext(attached == null ? Reply.EMPTY : attached.detach());
        }
        call.reply = transfers.sendAhead(call, call.caller, reply);
        segment.await(call);
        return call.keepsThread;
    }

    private boolean takeUp(Incoming call) {
        ThreadSegment segment = call.segment;
        if (segment.calls.incoming() != null) {
            segment.calls.clearIncoming();
            queueReports.waited(segment.id, call.sinceNanos - segment.calls.calledNanos());
        }
        return owners.find(call);
    }

    private static Reply refusal(ThreadSegment segment, Throwable thrown) {
        OutOfMemory.inRuntime(thrown);
        segment.checkAlive();
        return Reply.of(
                Reply.Kind.REFUSED, thrown instanceof RefusedError ? "" + thrown.getMessage() : thrown.toString());
    }

    private boolean answer(Incoming call, Reply reply) {
        if (!heads.answer(call.segment, call.caller, reply)) {
            return false;
        }
        call.keepsThread = headLeft(call.segment);
        return true;
    }

    private boolean headLeft(ThreadSegment segment) {
        segment.callChain()
                .leave(segment.member(), segment.calls.outcall() == null ? 0 : segment.calls.outcall().chainSize);
        if (segment.calls.outcall() != null) {
            return true;
        }
        if (segment.locks().held() > 0) {
            joins.watch(segment);
            return true;
        }
        joins.unwatch(segment);
        segment.detachThread();
        if (segment.monitors.held() == null) {
            segments.remove(segment);
        }
        return false;
    }
}
