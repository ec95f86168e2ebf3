package dev.weft.thread.call;

import dev.weft.RefusedError;
import dev.weft.inspect.MethodName;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.ThreadContext;
import dev.weft.thread.jvm.OutOfMemory;
import dev.weft.thread.lifecycle.Joins;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.SegmentCalls.ResultGate;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs each call that {@link Arrivals} has taken in, on its thread's one Java thread here, and sends the reply. */
public final class IncomingCalls {
    /** A call from another member. It is the step that finds the object, and then the one that sends the reply. */
    final class Incoming extends Route implements BooleanSupplier, ResultGate {
        final long caller;
        final int depth;
        final long arrivedNanos;

        /** How long it waited for its Java thread to take it up. */
        long queuedNanos;

        /** What it has taken of the room for {@link IncomingArguments}. */
        long argumentBytes;

        // What the call that this one runs on top of gets back.
        int depthBelow;

        @Nullable
        ResultGate gateBelow;

        ThreadContext.@Nullable Attached attached;

        /** The segment has a call open or a lock held once the head has left. */
        boolean hasMoreToDo;

        /** The call is over, and only its reply has yet to leave. */
        boolean isAnswering;

        Incoming(ThreadSegment segment, long caller, Call call, long nowNanos) {
            super(segment, call.op(), call.ref(), call.payload(), nowNanos, call.delayMillis());
            this.caller = caller;
            this.depth = call.depth();
            this.arrivedNanos = nowNanos;
        }

        @Override
        long delayNanos() {
            return super.delayNanos() - queuedNanos;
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
    private final IncomingArguments arguments;

    public IncomingCalls(
            Application app,
            ThreadSegments segments,
            Owners owners,
            HeadMoves heads,
            LargeTransfers transfers,
            Operations operations,
            Joins joins) {
        this.app = app;
        this.segments = segments;
        this.owners = owners;
        this.heads = heads;
        this.transfers = transfers;
        this.operations = operations;
        this.joins = joins;
        this.arguments = transfers.arguments;
    }

    /** A call has come from that member. Under the lock. */
    void receive(ThreadSegment segment, long from, Call call) {
        segment.receive(new Incoming(segment, from, call, segment.loop().heldNanos()), call.callChain());
    }

    /**
     * Runs the incoming call and sends the head back, unless the call unwinds. Returns whether the segment has more to do here.
     *
     * @param canUnwind whether the Java stack has no other call on it
     */
    boolean serve(ThreadSegment segment, boolean canUnwind) {
        Incoming call = (Incoming) Objects.requireNonNull(segment.incomingCall());
        if (call.isAnswering) {
            return reply(call);
        }
        begin(call);
        if (call.thrown == null && call.reply == null) {
            call.canUnwind = canUnwind && call.op == Op.INVOKE && call.attached == null;
            try {
                Reply reply = operations.run(call);
                if (reply.isUnwound()) {
                    return true;
                }
                call.reply = reply;
            } catch (Throwable e) {
                call.thrown = e;
            }
        }
        return finish(call);
    }

    /** Takes up the call that has arrived, and finds its object. It is to run unless it has a reply or has thrown. */
    private void begin(Incoming call) {
        ThreadSegment segment = call.segment;
        call.depthBelow = segment.callDepth();
        segment.setCallDepth(call.depth);
        call.attached = app.invoking().context().attach(segment.context());
        call.gateBelow = segment.setResultGate(call);
        try {
            call.payload = transfers.whole(segment, call.op, call.payload);
            call.argumentBytes = arguments.take(call, call.payload);
            segment.await(call);
            if (!call.isHere()) {
                call.reply = Reply.moved(call.owner, call.isEchoed() ? call.payload : Reply.EMPTY);
            }
        } catch (Throwable e) {
            call.thrown = e;
        }
    }

    /** Sends the head back with the call's reply. Returns whether the segment has more to do here. */
    boolean finish(Incoming call) {
        ThreadSegment segment = call.segment;
        arguments.giveBack(call.argumentBytes);
        segment.setCallDepth(call.depthBelow);
        segment.setResultGate(call.gateBelow);
        segment.setContext(call.attached == null ? Reply.EMPTY : call.attached.detach());
        Reply reply = call.thrown == null ? Objects.requireNonNull(call.reply) : refusal(segment, call.thrown);
        call.reply = transfers.sendAhead(call, call.caller, reply);
        call.isAnswering = true;
        return reply(call);
    }

    /** Returns false too if the calling thread has given the segment up. */
    private static boolean reply(Incoming call) {
        ThreadSegment segment = call.segment;
        while (!segment.attempt(call)) {
            if (!segment.isRunBy(Thread.currentThread())) {
                return false;
            }
            segment.park();
        }
        return call.hasMoreToDo;
    }

    private boolean takeUp(Incoming call) {
        ThreadSegment segment = call.segment;
        if (segment.incomingCall() != null) {
            segment.clearIncomingCall();
            call.queuedNanos = segment.loop().heldNanos() - call.arrivedNanos;
        }
        return owners.find(call);
    }

    private static Reply refusal(ThreadSegment segment, Throwable thrown) {
        OutOfMemory.inRuntime(thrown);
        segment.checkAlive();
        if (thrown instanceof CancellationException) {
            return Reply.of(Reply.Kind.CANCELLED, "" + thrown.getMessage());
        }
        return Reply.of(
                Reply.Kind.REFUSED, thrown instanceof RefusedError ? "" + thrown.getMessage() : thrown.toString());
    }

    private boolean answer(Incoming call, Reply reply) {
        call.segment.clearIncomingCall(); // it may have been refused before it was taken up
        if (!heads.answer(call.segment, call.caller, reply)) {
            awaitSavesWithoutThread(call);
            return false;
        }
        call.hasMoreToDo = headLeft(call.segment);
        return true;
    }

    /**
     * Every reply to a client waits for its saves, and needs no Java stack for that. So the call is put back as if it had just come, and
     * whatever wakes the segment brings it a thread again. An interrupt status would be lost with this one.
     */
    private static void awaitSavesWithoutThread(Incoming call) {
        ThreadSegment segment = call.segment;
        if (segment.pendingCall() == null && call.unwinds() && !segment.isInterrupted()) {
            segment.receive(call, segment.callChain());
            segment.detachThread();
        }
    }

    private boolean headLeft(ThreadSegment segment) {
        segment.callChain()
                .leave(
                        segment.member(),
                        segment.outcall() == null ? 0 : segment.outcall().chainSize());
        if (segment.outcall() != null) {
            return true;
        }
        if (segment.locks().held() > 0) {
            joins.watch(segment);
            return true;
        }
        joins.unwatch(segment);
        segment.detachThread();
        if (segment.heldMonitor() == null) {
            segments.remove(segment);
        }
        return false;
    }
}
