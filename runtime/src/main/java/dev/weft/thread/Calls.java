package dev.weft.thread;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a thread to an object's owner and back. A member that does not own the object redirects the caller and never
 * forwards, since a forwarder would be outside the footprint.
 *
 * <p>A remote call usually takes the loop lock twice: once to find the owner and leave, and once to come back.
 */
final class Calls {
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

    /** An operation that a thread on this member has asked for. As a step, it is done once the thread has work to do. */
    private final class Outgoing extends Route implements BooleanSupplier {
        final byte[] payload;
        State state = State.FINDING;
        int bounces;

        /** Set from when the call leaves until the strand has taken it off its stack. */
        @Nullable
        Outcall away;

        @Nullable
        Reply reply;

        Outgoing(Strand strand, Op op, Ref ref, byte[] payload) {
            super(strand, op, ref, strand.calls.waitedMillis);
            this.payload = payload;
        }

        @Override
        public boolean getAsBoolean() {
            return state == State.FINDING ? leave(this) : comeBack(this);
        }
    }

    private final Site site;
    private final Application app;
    private final Owners owners;
    private final Heads heads;
    private final Pieces pieces;
    private final Frames frames;
    private final Operations operations;
    private final IncomingCalls incoming;

    Calls(
            Site site,
            Application app,
            Owners owners,
            Heads heads,
            Pieces pieces,
            Frames frames,
            Operations operations,
            IncomingCalls incoming) {
        this.site = site;
        this.app = app;
        this.owners = owners;
        this.heads = heads;
        this.pieces = pieces;
        this.frames = frames;
        this.operations = operations;
        this.incoming = incoming;
    }

    /**
     * Runs the operation wherever the object is. The frame that asks for it is paused meanwhile.
     *
     * <p>The thread parks in this very method, since each method on a parked stack costs memory and time to resume.
     */
    Reply perform(Strand strand, Op op, Ref ref, byte[] payload) {
        Outgoing call = begin(strand, op, ref, payload);
        try {
            Reply reply = null;
            while (reply == null) {
                while (!strand.attempt(call)) {
                    strand.park();
                }
                switch (call.state) {
                    case HERE -> reply = operations.run(call, payload);
                    case CALLED_BACK -> incoming.serve(strand);
                    case FOUND -> prepareAndLeave(call);
                    default -> reply = take(call);
                }
            }
            return reply;
        } finally {
            end(call);
        }
    }

    private Outgoing begin(Strand strand, Op op, Ref ref, byte[] payload) {
        if (op != Op.EXIT) {
            TaskGroup.refuseIfUndone(ref);
        }
        frames.pause(strand, op != Op.EXIT);
        Outgoing call = new Outgoing(strand, op, ref, payload);
        strand.calls.begin(call);
        return call;
    }

    @SuppressWarnings("ReferenceEquality") // there is one context that carries nothing
    private boolean leave(Outgoing call) {
        Strand strand = call.strand;
        if (!owners.find(call)) {
            return false;
        }
        if (call.isHere()) {
            call.state = State.HERE;
            return true;
        }
        if (strand.frame != null) {
            strand.frame.hasRead = false; // it has just met its object
        }
        if (app.context() != ThreadContext.NONE
                || call.payload.length > Pieces.LARGEST_WHOLE_BYTES
                || site.isGone(call.owner)
                || !heads.mayCallAtOnce(strand, call.owner)) {
            call.state = State.FOUND;
            return true;
        }
        call.away = heads.call(call, call.payload);
        call.state = State.AWAY;
        return false;
    }

    private void prepareAndLeave(Outgoing call) {
        Strand strand = call.strand;
        strand.calls.setContext(app.context().capture());
        heads.beforeCall(strand, call.owner);
        byte[] payload = pieces.sendAhead(strand, call.owner, call.op, call.payload);
        try (var _ = site.loop.lock()) {
            strand.checkAlive();
            if (!site.isGone(call.owner)) {
                call.away = heads.call(call, payload);
                call.state = State.AWAY;
                return;
            }
        }
        redirect(call, 0);
    }

    private boolean comeBack(Outgoing call) {
        Reply reply = Objects.requireNonNull(call.away).reply;
        if (reply != null) {
            call.reply = reply;
            call.state = State.ANSWERED;
            unstack(call, call.op == Op.ENTER && reply.kind() == Reply.Kind.DONE);
            return true;
        }
        call.state = call.strand.calls.incoming == null ? State.AWAY : State.CALLED_BACK;
        return call.state == State.CALLED_BACK;
    }

    /** @param entered whether the call has won a monitor, which a block here now holds */
    private static void unstack(Outgoing call, boolean entered) {
        Strand strand = call.strand;
        Outcall away = Objects.requireNonNull(call.away);
        call.away = null;
        strand.calls.pop(away);
        // A block runs here, so this member stays in the footprint below its monitor; see Strand.popHold.
        strand.footprint.truncate(entered ? away.footprint : away.footprintBefore);
        if (entered) {
            strand.footprint.push(away.target, strand.nameOf(call.ref));
        }
    }

    /** Null if the operation must be tried again. */
    private @Nullable Reply take(Outgoing call) {
        app.context().update(call.strand.calls.context);
        call.strand.calls.setContext(Reply.EMPTY); // a member that carries no context must not send those changes on
        Reply reply = pieces.whole(call.strand, call.op, Objects.requireNonNull(call.reply));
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
            call.strand.pause(Limits.MILLI); // two members each name the other while an object passes between them
        }
    }

    /** The wait for its saves is part of the operation, and counts towards its {@linkplain Deadlines deadline}. */
    private void end(Outgoing call) {
        Strand strand = call.strand;
        try {
            if (call.away != null) {
                try (var _ = site.loop.lock()) {
                    unstack(call, false);
                }
            }
            // The step that took the answer has met the frame's object, and nothing has come since.
            if (call.state != State.ANSWERED || strand.frame == null) {
                strand.resume();
            }
        } finally {
            strand.calls.end(call);
            frames.resume(strand, call.op, call.sinceNanos);
        }
    }
}
