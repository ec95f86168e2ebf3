package dev.weft.thread.edit;

import dev.weft.loop.Loop;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.state.ThreadSegment;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The mover's record of one edit. Guarded by the loop lock. */
public final class Edit {
    /**
     * <pre>
     * PINNING -> PINNED -> OPEN -> LAPPING -> OVER
     * PINNING, PINNED, OPEN -> OVER        nothing has changed
     * </pre>
     */
    enum State {
        PINNING,
        PINNED,
        /** Its members are known, and a death here is fenced among them. */
        OPEN,
        LAPPING,
        OVER
    }

    public final ThreadSegment segment;
    final Consumer<Edit> whenPinned;
    final Consumer<String> whenOver;

    State state = State.PINNING;
    Loop.@Nullable Timer patience;
    long head;

    @Nullable
    CallChain chain;

    long[] editors = {};

    Edit(ThreadSegment segment, Consumer<Edit> whenPinned, Consumer<String> whenOver) {
        this.segment = segment;
        this.whenPinned = whenPinned;
        this.whenOver = whenOver;
    }

    /** The head's call chain when it was pinned. */
    public CallChain chain() {
        return Objects.requireNonNull(chain);
    }

    /** Once it is open: every member that has a part of the thread, before or after it. */
    public long[] editors() {
        return editors;
    }
}
