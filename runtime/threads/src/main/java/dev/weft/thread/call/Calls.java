package dev.weft.thread.call;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.ThreadContext;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.deadline.Deadlines;
import dev.weft.thread.head.Outcall;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Death;
import dev.weft.thread.state.TaskGroup;
import dev.weft.thread.state.ThreadSegment;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a thread to an object's owner and back. A member that does not own the object redirects the caller and never
 * forwards, since a forwarder would be outside the call chain.
 *
 * <p>A remote call usually takes the loop lock twice: once to find the owner and leave, and once to come back.
 */
public final class Calls {
    /**
     * Where an operation stands. The thread parks while it is FINDING or AWAY, and has work of its own in the others.
     *
     * <pre>
     * FINDING -> HERE                  this member is the owner
     * FINDING -> AWAY                  the call has left
     * FINDING -> FOUND -> AWAY         it had to be prepared without the lock, or to wait for saves
     *            FOUND -> FINDING      the owner has gone meanwhile
     * AWAY -> CALLED_BACK -> AWAY      a call has come back into this member, and runs on top of this one
     * AWAY -> ANSWERED -> FINDING      the last only if the answer names another owner
     * </pre>
     */
    private enum State {
        FINDING,
        HERE,
        FOUND,
        AWAY,
        CALLED_BACK,
        ANSWERED
    }

    /**
     * An operation that a thread on this member has asked for. As a step, it is done once the thread has work to do.
     */
    private final class Outgoing extends Route implements BooleanSupplier {
        final byte[] payload;
        State state = State.FINDING;
        int bounces;

        /** Set from when the call leaves until the segment has taken it off its stack. */
        @Nullable
        Outcall away;

        @Nullable
        Reply reply;

        Outgoing(ThreadSegment segment, Op op, Ref ref, byte[] payload) {
            super(segment, op, ref, segment.calls.waitedMillis());
            this.payload = payload;
        }

        @Override
        public boolean getAsBoolean() {
            return state == State.FINDING ? leave(this) : comeBack(this);
        }
    }

    private final LocalMember local;
    private final Application app;
    private final Owners owners;
    private final HeadMoves heads;
    private final LargeTransfers transfers;
    private final Frames frames;
    private final Operations operations;
    private final IncomingCalls incoming;

    public Calls(
            LocalMember local,
            Application app,
            Owners owners,
            HeadMoves heads,
            LargeTransfers transfers,
            Frames frames,
            Operations operations,
            IncomingCalls incoming) {
        this.local = local;
        this.app = app;
        this.owners = owners;
        this.heads = heads;
        this.transfers = transfers;
        this.frames = frames;
        this.operations = operations;
        this.incoming = incoming;
    }

    /**
     * Runs the operation wherever the object is. The frame that asks for it is paused meanwhile.
     *
     * <p>The thread parks in this very method, since each method on a parked stack costs memory and time to resume.
     */
    public Reply perform(ThreadSegment segment, Op op, Ref ref, byte[] payload) {
        Outgoing call = begin(segment, op, ref, payload);
        try {
            Reply reply = null;
            while (reply == null) {
                while (!segment.attempt(call)) {
                    segment.park();
                }
                switch (call.state) {
                    case HERE -> reply = operations.run(call, payload);
                    case CALLED_BACK -> incoming.serve(segment);
                    case FOUND -> prepareAndLeave(call);
                    default -> reply = take(call);
                }
            }
            return reply;
        } finally {
            end(call);
        }
    }

    private Outgoing begin(ThreadSegment segment, Op op, Ref ref, byte[] payload) {
        if (op != Op.EXIT) {
            TaskGroup.refuseIfUndone(ref);
        }
        frames.pause(segment, op != Op.EXIT);
        Outgoing call = new Outgoing(segment, op, ref, payload);
        segment.calls.begin(call);
        return call;
    }

    @SuppressWarnings("ReferenceEquality") // there is one context that carries nothing
    private boolean leave(Outgoing call) {
        ThreadSegment segment = call.segment;
        if (!owners.find(call)) {
            return false;
        }
        if (call.isHere()) {
            call.state = State.HERE;
            return true;
        }
        if (segment.frame() != null) {
            segment.frame().forgetReads();
        }
        if (app.invoking().context() != ThreadContext.NONE
                || call.payload.length > LargeTransfers.LARGEST_WHOLE_BYTES
                || local.isGone(call.owner)
                || !heads.mayCallAtOnce(segment, call.owner)) {
            call.state = State.FOUND;
            return true;
        }
        call.away = heads.call(call, call.payload);
        call.state = State.AWAY;
        return false;
    }

    private void prepareAndLeave(Outgoing call) {
        ThreadSegment segment = call.segment;
        segment.calls.setContext(app.invoking().context().capture());
        heads.beforeCall(segment, call.owner);
        byte[] payload = transfers.sendAhead(segment, call.owner, call.op, call.payload);
        try (var _ = local.loop.lock()) {
            segment.checkAlive();
            if (!local.isGone(call.owner)) {
                call.away = heads.call(call, payload);
                call.state = State.AWAY;
                return;
            }
        }
        redirect(call, 0);
    }

    private boolean comeBack(Outgoing call) {
        Reply reply = Objects.requireNonNull(call.away).reply();
        if (reply != null) {
            call.reply = reply;
            call.state = State.ANSWERED;
            unstack(call, call.op == Op.ENTER && reply.kind() == Reply.Kind.DONE);
            return true;
        }
        call.state = call.segment.calls.incoming() == null ? State.AWAY : State.CALLED_BACK;
        return call.state == State.CALLED_BACK;
    }

    /** @param entered whether the call has won a monitor, which a block here now holds */
    private static void unstack(Outgoing call, boolean entered) {
        ThreadSegment segment = call.segment;
        Outcall away = Objects.requireNonNull(call.away);
        call.away = null;
        segment.calls.pop(away);
        // A block runs here, so this member stays in the call chain below its monitor; see ThreadSegment.popHold.
        segment.callChain().truncate(entered ? away.chainSize : away.chainSizeBefore);
        if (entered) {
            segment.callChain().push(away.target, segment.monitorName(call.ref));
        }
    }

    /** Null if the operation must be tried again. */
    private @Nullable Reply take(Outgoing call) {
        app.invoking().context().update(call.segment.calls.context());
        call.segment.calls.setContext(Reply.EMPTY); // a member that carries no context must not send those changes on
        Reply reply = transfers.whole(call.segment, call.op, Objects.requireNonNull(call.reply));
        if (reply.kind() == Reply.Kind.REFUSED) {
            throw new RefusedError(reply.text());
        }
        if (reply.kind() != Reply.Kind.MOVED) {
            return reply;
        }
        redirect(call, reply.number());
        return null;
    }

    private static void redirect(Outgoing call, long to) {
        call.state = State.FINDING;
        call.redirect(to);
        if (call.bounces++ > 1) {
            call.segment.pause(Limits.MILLI); // two members each name the other while an object passes between them
        }
    }

    /** The wait for its saves is part of the operation, and counts towards its {@linkplain Deadlines deadline}. */
    private void end(Outgoing call) {
        ThreadSegment segment = call.segment;
        try {
            if (call.away != null) {
                segment.block(() -> !Death.isUntold(segment));
                try (var _ = local.loop.lock()) {
                    unstack(call, false);
                }
            }
            // The step that took the answer has exchanged dependencies with the frame's object.
            if (call.state != State.ANSWERED || segment.frame() == null) {
                segment.resume();
            }
        } finally {
            segment.calls.end(call);
            frames.resume(segment, call.op, call.sinceNanos);
        }
    }
}
