package dev.weft.thread;

import dev.weft.ThreadFailedError;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

    /** The thread is fenced once this epoch is stable. 0 until a view shows the death. */
    long epoch;

    /** The fence epoch when it died. A condemnation is asked for only once that is stable. */
    long after;

    boolean requested;

    /** The epoch whose evicted members have been taken off the lists below. */
    long prunedAt;

    /** The barrier under way lets another node serve an object that the thread was in, so it must cover this death. */
    boolean holdsUpBarrier;

    /** Members that were told, and have not answered. */
    final LongArrayList unconfirmed = new LongArrayList();

    /** Members that answered that the thread is stuck there. */
    final LongArrayList stuckAt = new LongArrayList();

    /** Members that told this one, and await its last answer. The first {@code toldStuck} have heard "stuck". */
    final LongArrayList askers = new LongArrayList();

    int toldStuck;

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

    Death(String reason, long atNanos, List<Long> monitors) {
        this.reason = reason;
        this.atNanos = atNanos;
        this.monitors = monitors;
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
