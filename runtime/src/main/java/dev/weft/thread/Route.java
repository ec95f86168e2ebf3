package dev.weft.thread;

import dev.weft.model.Ref;
import org.jspecify.annotations.Nullable;

/** One operation on this member, and how far its search for the owner has come; see {@link Owners}. */
class Route extends PendingCall {
    final Strand strand;
    final Op op;

    /** 0 until it has been found. */
    long owner;

    int shard;

    /** Whom the last member that was tried has named as the owner, or 0. */
    long hint;

    /** The first try has failed. */
    boolean delayed;

    /** If the owner is this member: the cell, with a use counted for the operation. Null if that is for a shard. */
    @Nullable
    Cell cell;

    /** The frame that the operation has run in here, if it is a call. */
    @Nullable
    Frame frame;

    /** When it found its cell. A call is timed from then, so that a failover does not count against its method. */
    long foundNanos;

    /** @param delayMillis how long the operation has already been looking, on other members or for the cluster */
    Route(Strand strand, Op op, Ref ref, int delayMillis) {
        super(strand.calls, ref, strand.site.loop.nanoTime() - delayMillis * Limits.MILLI);
        this.delayed = delayMillis > 0;
        this.strand = strand;
        this.op = op;
    }

    @Override
    public final long owner() {
        return owner;
    }

    final boolean isHere() {
        return owner == strand.site.self;
    }

    final void redirect(long to) {
        hint = to == strand.site.self ? 0 : to;
        delayed = true;
    }

    /** Under the lock. */
    final long delayNanos() {
        return strand.site.loop.heldNanos() - sinceNanos;
    }

    /** Under the lock. */
    final int delayMillis() {
        return delayed ? (int) (delayNanos() / Limits.MILLI) : 0;
    }
}
