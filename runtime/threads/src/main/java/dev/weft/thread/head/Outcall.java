package dev.weft.thread.head;

import dev.weft.thread.message.Reply;
import org.jspecify.annotations.Nullable;

/** A call from this member to another that has not returned. */
public final class Outcall {
    public final long target;

    /** The call from this member that this one is inside, by way of a callback. */
    public final @Nullable Outcall outer;

    /** The call chain's size when the call left. */
    public final int chainSize;

    /** Its size before this member's own entry was added for the call. */
    public final int chainSizeBefore;

    /** It asks for a monitor, so its target matters even after the reply, until the call chain has the hold. */
    public final boolean enters;

    /** Null until the return has arrived. */
    @Nullable
    Reply reply;

    Outcall(long target, @Nullable Outcall outer, int callChain, int chainSizeBefore, boolean enters) {
        this.target = target;
        this.outer = outer;
        this.chainSize = callChain;
        this.chainSizeBefore = chainSizeBefore;
        this.enters = enters;
    }

    public void answer(Reply returned) {
        reply = returned;
    }

    public @Nullable Reply reply() {
        return reply;
    }
}
