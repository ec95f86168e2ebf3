package dev.weft.thread.api;

import dev.weft.thread.message.Reply;
import org.jspecify.annotations.Nullable;

/**
 * What the application keeps in thread-locals that must follow a logical thread, such as its trace. It is only bytes to
 * the runtime, and no bytes stand for no context. Called on the logical thread, without the loop lock. Nothing here
 * throws, since a monitor's exit must go ahead whatever the context does.
 */
public interface ThreadContext {
    ThreadContext NONE = new ThreadContext() {};

    /** For a call that is about to leave this member. */
    default byte[] capture() {
        return Reply.EMPTY;
    }

    /** A call has arrived. Replaces the Java thread's context with the caller's. Null if there is nothing to undo. */
    default @Nullable Attached attach(byte[] context) {
        return null;
    }

    /** A call has returned with what its {@link Attached#detach} gave. */
    default void update(byte[] changes) {}

    /** A caller's context on the Java thread that serves its call. */
    interface Attached {
        /** Puts back what the Java thread had before. Returns what the call has changed. */
        byte[] detach();
    }
}
