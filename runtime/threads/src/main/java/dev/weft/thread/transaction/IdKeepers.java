package dev.weft.thread.transaction;

import dev.weft.thread.change.IdKeeper;
import dev.weft.thread.state.ThreadSegment;

/** Finds out whether the ID of an {@link IdKeeper} still names it. */
public interface IdKeepers {
    /** For the segment's own thread, without the lock. */
    boolean keeps(ThreadSegment segment, IdKeeper keeper);

    /** The same, but false if it has ended. */
    boolean runs(ThreadSegment segment, IdKeeper keeper);

    /** Runs the action under the lock, unless the ID does or no answer comes. Under the lock. */
    void ifForgotten(IdKeeper keeper, Runnable action);
}
