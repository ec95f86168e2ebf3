package dev.weft.thread.call;

import dev.weft.ThreadFailedError;
import dev.weft.thread.call.Resumption.Awaited;
import dev.weft.thread.call.Resumption.Outcome;
import dev.weft.thread.call.Resumption.Waiting;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Tail;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentLoan;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.Stub;
import dev.weft.thread.state.ThreadSegment;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Comes between an unwound frame in a borrowed object and its rewinding. If the object has gone home, the frame is a {@link Stub}, and none of
 * its code runs here again, not even a handler. It ends, and the operation that has run it goes on as a {@link Resumption}.
 */
public final class MovedFrames {
    private final Invocations invocations;
    private final Frames frames;
    private final Monitors monitors;
    private final Calls calls;

    public MovedFrames(Invocations invocations, Frames frames, Monitors monitors, Calls calls) {
        this.invocations = invocations;
        this.frames = frames;
        this.monitors = monitors;
        this.calls = calls;
    }

    /** Whether the unwound frame's method is synchronized, and has taken the monitor itself. */
    public static boolean ownsHold(Frame frame) {
        return ((Route) frame.operation()).holds;
    }

    /** Whether the segment, which queues for the object's monitor, does so to begin a plain call or block. That can start again elsewhere. */
    public static boolean canStartAgain(ThreadSegment segment, ResidentObject resident) {
        Object latest = segment.pendingCall() instanceof Route own && own.resident == resident && own.frame == null
                ? own
                : segment.resultGate();
        return latest instanceof Route route
                && route.resident == resident
                && route.frame == null
                && (route.op == Op.INVOKE || route.op == Op.ENTER)
                && !(route instanceof IncomingCalls.Incoming call && call.journey != null && call.attached != null)
                && segment.transaction() == null;
    }

    /** The tails that wait here for the unwound frame's result. */
    public static List<Tail> tailsOf(Frame frame) {
        return frame.operation() instanceof IncomingCalls.Incoming call && call.journey != null
                ? Tail.readAll(call.journey.tails())
                : List.of();
    }

    /** Waits while the frame's object is closed to it. Returns whether it is a stub. If not, it has begun to rewind. */
    boolean isStub(Frame frame) {
        ThreadSegment segment = frame.segment;
        ResidentObject resident = frame.resident;
        segment.block(() -> {
            ResidentLoan loan = resident.loan();
            boolean mustGoOn = resident.holder() == segment || segment.isInterrupted() || segment.isDead();
            if (loan.isPacking() || (loan.isClosed() && !mustGoOn)) {
                return resident.sleep(segment);
            }
            if (!loan.hasLeft()) {
                frame.beginRewinding();
            }
            return true;
        });
        return !frame.isRewinding();
    }

    /** Returns false if the stub's call goes on after all. Otherwise the stub has ended, and its operation has thrown or is to go on. */
    boolean end(Frame frame) {
        Route call = (Route) frame.operation();
        Stub stub = frame.resident.loan().stubOf(frame);
        Calls.Outgoing open = (Calls.Outgoing) Objects.requireNonNull(frame.segment.pendingCall());
        Awaited awaited = null;
        try {
            awaited = stub.ticket() == Stub.NO_TICKET ? maybeOutcome(open) : endWait(open, frame, stub);
            if (awaited == null) {
                return false;
            }
        } catch (Throwable e) {
            Resumptions.fail(call, e);
            call.thrown = e;
        }
        boolean ownsHold = call.holds;
        call.holds = false;
        frame.endAsStub();
        frames.leave(frame);
        try {
            frames.finish(call);
            if (awaited != null) {
                int holds = awaited instanceof Outcome ? stub.blocks() + (ownsHold ? 1 : 0) : 0;
                call.handOver(holds);
                call.goOnAs(
                        new Resumption(stub.frame(), frame.resident.term, ownsHold, holds, awaited).toBytes(),
                        stub.tailsAcceptedBy());
            }
        } catch (ThreadFailedError e) {
            call.thrown = e;
        }
        return true;
    }

    /** What the call would have thrown in the frame becomes an exception of the callee's. */
    private @Nullable Outcome maybeOutcome(Calls.Outgoing open) {
        ThreadSegment segment = open.segment;
        Reply reply = null;
        try {
            reply = calls.resume(segment);
            return reply.isUnwound() ? null : new Outcome(open.ref, reply.payload());
        } catch (Throwable e) {
            return new Outcome(open.ref, invocations.failure(segment, e));
        } finally {
            if (reply == null || !reply.isUnwound()) {
                segment.leaveCall();
            }
        }
    }

    private Waiting endWait(Calls.Outgoing open, Frame frame, Stub stub) {
        int holds = stub.blocks() + (ownsHold(frame) ? 1 : 0);
        try {
            long nanos = monitors.depart(Objects.requireNonNull(open.wait), holds);
            return new Waiting(stub.ticket(), holds, nanos);
        } finally {
            try {
                frames.finish(open);
            } finally {
                calls.end(open);
            }
        }
    }
}
