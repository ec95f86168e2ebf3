package dev.weft.thread.state;

import dev.weft.ThreadFailedError;
import dev.weft.thread.base.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Why a thread is dead on one member, and how its Java thread there is made to stop. {@code DeadThread} has its states.
 */
public final class Death {
    /** A dead thread that swallows its error is stopped after this, unless the grace applies. */
    private static final long LAST_WORDS_NANOS = 5_000 * Limits.MILLI;

    public final String reason;
    public final long atNanos;

    /** An error or an exception has begun to unwind the thread. The grace runs from then. Written by its own Java thread. */
    private volatile boolean unwinding;

    private volatile long graceSinceNanos;

    /** The monitor on another member that code here was waiting on, or 0. Own thread only. */
    private long waitingOn;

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

    /** Later segments may still take the thread for alive, so no caller here may have its error yet. */
    private boolean untold;

    Death(String reason, long atNanos) {
        this.reason = reason;
        this.atNanos = atNanos;
        graceSinceNanos = atNanos;
    }

    /** Whether a poll on the dead segment's own thread is to throw. */
    public boolean mustStop(ThreadSegment segment, long nowNanos) {
        if (segment.isInside()) {
            return !(thrown || unwinding)
                    || (livesOn(segment) ? nowNanos - graceSinceNanos > LAST_WORDS_NANOS : skipsHandlers(nowNanos));
        }
        return segment.isStarted() && (!thrown || nowNanos - atNanos > LAST_WORDS_NANOS);
    }

    /** Whether the Java thread is the application's own. It keeps its thread-locals and all that it has open, so no handler is skipped. */
    public static boolean livesOn(ThreadSegment segment) {
        return segment.lifetime != null && segment.lifetime.ordinary;
    }

    /** For a thread of the runtime's. */
    public boolean skipsHandlers(long nowNanos) {
        return skipHandlers || nowNanos - graceSinceNanos > Limits.GRACE_NANOS;
    }

    /** Only the first call counts. */
    public void beginUnwinding(long nowNanos) {
        if (!unwinding) {
            graceSinceNanos = nowNanos;
            unwinding = true;
        }
    }

    public void renewGrace(long nowNanos) {
        graceSinceNanos = nowNanos;
    }

    /** From now on the thread's {@code catch} and {@code finally} blocks do not run, unless it {@link #livesOn}. */
    public void skipHandlers() {
        skipHandlers = true;
    }

    public void setWaitingOn(long monitor) {
        waitingOn = waitingOn == 0 ? monitor : waitingOn;
    }

    public boolean wasWaitingOn(long monitor) {
        return waitingOn == monitor;
    }

    /** The runtime has caught the error where it must not throw. The thread's next poll or call throws it again. */
    public void postponeError() {
        thrown = false;
        unwinding = false;
    }

    /** The next error will be a new one. */
    public void forgetError() {
        error = null;
    }

    public boolean isUntold() {
        return untold;
    }

    public void setUntold(boolean keptBack) {
        untold = keptBack;
    }

    public boolean wasThrown() {
        return thrown;
    }
}
