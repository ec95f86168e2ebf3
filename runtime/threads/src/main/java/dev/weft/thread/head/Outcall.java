package dev.weft.thread.head;

import dev.weft.thread.message.Reply;
import org.jspecify.annotations.Nullable;

/** A call from this member to another that has not returned, as the protocols that follow a thread's head see it. */
public interface Outcall {
    long target();

    /** The call from this member that this one is inside, by way of a callback. */
    @Nullable
    Outcall outerOutcall();

    /** The call chain's size when the call left. */
    int chainSize();

    /** It is greater than that of each call that this one is inside, on any member. */
    int depth();

    /** Whether it asks for a monitor. Its target then matters even after the reply, until the call chain has the hold. */
    boolean enters();

    /** Null until the return has arrived. */
    @Nullable
    Reply reply();

    void answer(Reply returned);
}
