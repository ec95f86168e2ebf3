package dev.weft.thread.state;

import dev.weft.ThreadFailedError;
import dev.weft.thread.base.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Why a thread is dead on one member, and how its Java thread there is made to stop. {@code DeadThread} has its states.
 */
public final class Death {
    /** A dead thread that swallows its error outside all shared calls and monitors is stopped after this. */
    private static final long LAST_WORDS_NANOS = 5_000 * Limits.MILLI;

    public final String reason;
    public final long atNanos;

    /** The thread has had its error. Written by its own Java thread. */
    volatile boolean thrown;

    /**
     * The error that is unwinding the thread. The runtime throws it again on the way out, since stack traces are most
     * of what a death costs. Each new operation clears it: a resource's {@code close} must not throw what is already
     * thrown.
     */
    @Nullable
    ThreadFailedError error;

    /** The thread is inside a monitor that is not, or may no longer be, its own. */
    private volatile boolean skipHandlers;

    /** The Java thread was interrupted only to wake it. */
    boolean interruptedToWake;

    Death(String reason, long atNanos) {
        this.reason = reason;
        this.atNanos = atNanos;
    }

    /** Whether a poll on the dead segment's own thread is to throw. */
    public boolean mustStop(ThreadSegment segment, long nowNanos) {
        if (segment.isInside()) {
            return !thrown || skipsHandlers(nowNanos);
        }
        return segment.isStarted() && (!thrown || nowNanos - atNanos > LAST_WORDS_NANOS);
    }

    public boolean skipsHandlers(long nowNanos) {
        return skipHandlers || nowNanos - atNanos > Limits.GRACE_NANOS;
    }

    /** From now on the thread's {@code catch} and {@code finally} blocks do not run. */
    public void skipHandlers() {
        skipHandlers = true;
    }

    /** The runtime has caught the error where it must not throw. The thread's next poll or call throws it again. */
    public void postponeError() {
        thrown = false;
    }

    /** The next error will be a new one. */
    public void forgetError() {
        error = null;
    }

    public boolean wasThrown() {
        return thrown;
    }
}
