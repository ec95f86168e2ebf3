package dev.weft.thread.api;

import dev.weft.model.Ref;
import dev.weft.thread.state.Frame;

/** The monitors of shared objects, and the private locks inside them. A part of {@link Threads}. */
public interface Locking {
    /** What has become of a wait. */
    enum Wait {
        /** The frame must unwind again. */
        GOES_ON,
        OVER,

        /** The thread has the monitor again, and its status is cleared. The caller is to throw {@link InterruptedException}. */
        INTERRUPTED
    }

    /** Takes the object's monitor, wherever it lives. Enters and exits nest. It may throw {@link MakingFailure}. */
    void enter(Ref ref);

    /** Leaves the monitor; the outermost exit saves. Throws if the state cannot be saved, with the monitor left. */
    void exit(Ref ref);

    /** {@code Object.wait}; 0 waits without a limit. */
    void await(Ref ref, long nanos) throws InterruptedException;

    /** As {@link #await}, for a frame that {@linkplain Frame#canUnwind can unwind}. False if the wait goes on, and the frame must unwind. */
    default boolean awaitOrUnwind(Ref ref, long nanos) throws InterruptedException {
        await(ref, nanos);
        return true;
    }

    /** Goes on with that wait, once the frame has been rewound to it. */
    default Wait resumeWait(Frame frame) {
        throw new IllegalStateException("this runtime unwinds no frame");
    }

    void signal(Ref ref, boolean all);

    boolean holds(Ref ref);

    long fencingToken(Ref ref);

    /**
     * Comes before a lock that is not a shared object's is taken. Throws {@link StackOverflowError} unless there is
     * stack left for its {@link #checkpoint} and {@link #pin}, which must not be broken off.
     */
    void locking();

    /** Saves the innermost frame's writes now, as its return would: for the release of a lock that is not a monitor. */
    void checkpoint();

    /** Before a call's signal: saves what others have signalled, and its own writes if asked. What cannot be saved just now is left out. */
    default void saveBeforeSignal(boolean savesOwn) {}

    /** Keeps the calling Java thread as this logical thread's own here between calls, while the count is above 0. */
    void pin(int change);
}
