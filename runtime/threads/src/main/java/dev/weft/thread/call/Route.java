package dev.weft.thread.call;

import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import dev.weft.thread.head.PendingCall;
import dev.weft.thread.message.Op;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import org.jspecify.annotations.Nullable;

/** One operation on this member, and how far its search for the owner has come; see {@link Owners}. */
class Route extends PendingCall {
    final ThreadSegment segment;
    final Op op;

    /** 0 until it has been found. */
    long owner;

    int shard;

    /** Whom the last member that was tried has named as the owner, or 0. */
    long hint;

    /** The first try has failed. */
    boolean delayed;

    /** If the owner is this member: the object, with a use counted for the operation. Null if that is for a shard. */
    @Nullable
    ResidentObject resident;

    /** The frame that the operation has run in here, if it is a call. */
    @Nullable
    Frame frame;

    /** When it found its object. A call is timed from then, so that a failover does not count against its method. */
    long foundNanos;

    /** @param delayMillis how long the operation has already been looking, on other members or for the cluster */
    Route(ThreadSegment segment, Op op, Ref ref, int delayMillis) {
        super(segment.calls, ref, segment.loop().nanoTime() - delayMillis * Limits.MILLI);
        this.delayed = delayMillis > 0;
        this.segment = segment;
        this.op = op;
    }

    @Override
    public final long owner() {
        return owner;
    }

    final boolean isHere() {
        return owner == segment.member();
    }

    final void redirect(long to) {
        hint = to == segment.member() ? 0 : to;
        delayed = true;
    }

    /** Under the lock. */
    final long delayNanos() {
        return segment.loop().heldNanos() - sinceNanos;
    }

    /** Under the lock. */
    final int delayMillis() {
        return delayed ? (int) (delayNanos() / Limits.MILLI) : 0;
    }
}
