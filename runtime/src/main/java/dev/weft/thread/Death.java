package dev.weft.thread;

import dev.weft.ThreadFailedError;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one member knows of a thread's death; see {@link Fence}. */
final class Death {
    /** A dead thread that swallows its error outside all shared calls and monitors is stopped after this. */
    private static final long LAST_WORDS_NANOS = 5_000 * Limits.MILLI;

    final String reason;
    final long atNanos;

    /** The monitors that the thread held anywhere, as far as this member knows. */
    final List<Long> monitors;

    /** The member reports no epoch after this one until the thread has stopped here or is listed as stuck. */
    final long afterEpoch;

    final Echo echo;

    /** The thread has had its error. Written by its own Java thread. */
    volatile boolean thrown;

    /**
     * The error that is unwinding the thread. The runtime throws it again on the way out, since stack traces are most of
     * what a death costs. Each new operation clears it: a resource's {@code close} must not throw what is already thrown.
     */
    @Nullable
    ThreadFailedError error;

    /** The thread is inside a monitor that is not, or may no longer be, its own. */
    volatile boolean skipHandlers;

    /** The Java thread was interrupted only to wake it. */
    boolean kicked;

    Death(String reason, long atNanos, List<Long> monitors, long afterEpoch, Echo echo) {
        this.reason = reason;
        this.atNanos = atNanos;
        this.monitors = monitors;
        this.afterEpoch = afterEpoch;
        this.echo = echo;
    }

    /** Whether a poll on the dead strand's own thread is to throw. */
    boolean mustStop(Strand strand, long nowNanos) {
        if (strand.isInside()) {
            return !thrown || skipsHandlers(nowNanos);
        }
        return strand.isStarted() && (!thrown || nowNanos - atNanos > LAST_WORDS_NANOS);
    }

    boolean skipsHandlers(long nowNanos) {
        return skipHandlers || nowNanos - atNanos > Limits.GRACE_NANOS;
    }
}
