package dev.weft.thread;

import org.jspecify.annotations.Nullable;

/** A call from this member to another that has not returned. */
final class Outcall {
    final long target;

    /** The call from this member that this one is inside, by way of a callback. */
    final @Nullable Outcall outer;

    /** The footprint's size when the call left. */
    final int footprint;

    /** Its size before this member's own entry was added for the call. */
    final int footprintBefore;

    /** It asks for a monitor, so its target matters even after the reply, until the footprint has the hold. */
    final boolean enters;

    /** Null until the return has arrived. */
    @Nullable
    Reply reply;

    Outcall(long target, @Nullable Outcall outer, int footprint, int footprintBefore, boolean enters) {
        this.target = target;
        this.outer = outer;
        this.footprint = footprint;
        this.footprintBefore = footprintBefore;
        this.enters = enters;
    }

    void answer(Reply returned) {
        reply = returned;
    }
}
