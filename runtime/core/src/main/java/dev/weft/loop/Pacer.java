package dev.weft.loop;

import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Spaces a loop's batches out while the machine is short of cores. A wake-up and its system calls cost more than several
 * hops, so processes that each wake for every message mostly wait for one another's kernel time.
 *
 * <p>The gap follows how long the leader waits for a core, so a machine with idle cores pays no latency. Nor does a lone
 * caller, who waits for each answer and so has nothing to merge.
 */
final class Pacer {
    private static final long WINDOW_NANOS = 100_000_000;

    /** Asking the kernel costs as much as a hop, so a loop with little to do asks only this often. */
    private static final long QUIET_SAMPLE_NANOS = 1_000_000_000;

    private static final long SHORTEST_GAP_NANOS = 100_000;
    private static final long LONGEST_GAP_NANOS = 2_000_000;

    /** The gap if the leader waits for a core as long as it has one. */
    private static final long GAP_PER_WAIT_NANOS = 3_000_000;

    // A leader that keeps to one core has warmer caches, so its small batches cost less. See journal/home-cores.md.
    private static final long LONGEST_BOUND_GAP_NANOS = 1_200_000;
    private static final long BOUND_GAP_PER_WAIT_NANOS = 1_500_000;

    /** With fewer stretches in a window, there is nothing to merge. */
    private static final int BUSY_STRETCHES = 200;

    /** How long a loop goes unpaced after pacing has merged nothing. */
    private static final int IDLE_WINDOWS = 10;

    private final DoubleConsumer onCoreWait;
    private @Nullable OsThread sampled;
    private Proc.Usage usage = Proc.Usage.NONE;
    private long windowStartNanos;
    private int batches;
    private int stretches;

    /** Stretches, and batches that had none. */
    private int unsampledWork;

    private long sampledNanos;
    private int idleWindows;
    private long gapNanos;
    private double coreWait;
    private volatile boolean isBound;

    /** {@code onCoreWait} hears, while the loop has work, the leader's time spent waiting for a core over its time on one. */
    Pacer(DoubleConsumer onCoreWait) {
        this.onCoreWait = onCoreWait;
    }

    /** How long after the start of the batch that has just ended, with that many stretches, the next may begin. */
    long gapNanos(long now, int batchStretches, OsThread leader) {
        batches += Math.min(1, batchStretches);
        stretches += batchStretches;
        unsampledWork += Math.max(1, batchStretches);
        if (now - windowStartNanos >= WINDOW_NANOS) {
            if (gapNanos >= SHORTEST_GAP_NANOS && stretches < batches * 3 / 2) {
                idleWindows = IDLE_WINDOWS;
            }
            double waiting = 0;
            if (unsampledWork >= BUSY_STRETCHES || (stretches > 0 && now - sampledNanos >= QUIET_SAMPLE_NANOS)) {
                unsampledWork = 0;
                sampledNanos = now;
                waiting = sample(leader);
            }
            if (stretches >= BUSY_STRETCHES && idleWindows == 0) {
                gapNanos += (gapFor(waiting) - gapNanos) / 4;
            } else {
                idleWindows = Math.max(0, idleWindows - 1);
                gapNanos = 0;
            }
            windowStartNanos = now;
            batches = 0;
            stretches = 0;
        }
        return gapNanos();
    }

    private long gapFor(double waiting) {
        return isBound
                ? Math.min(LONGEST_BOUND_GAP_NANOS, (long) (waiting * BOUND_GAP_PER_WAIT_NANOS))
                : Math.min(LONGEST_GAP_NANOS, (long) (waiting * GAP_PER_WAIT_NANOS));
    }

    void setBound(boolean bound) {
        isBound = bound;
    }

    long gapNanos() {
        return gapNanos < SHORTEST_GAP_NANOS ? 0 : gapNanos;
    }

    /** The leader's time spent waiting for a core over its time on one, when it was last busy. */
    double coreWait() {
        return coreWait;
    }

    private double sample(OsThread leader) {
        Proc.Usage before = usage;
        usage = leader.usage();
        if (leader != sampled) {
            sampled = leader;
            return 0;
        }
        double waiting = (usage.waitNanos() - before.waitNanos()) / (1.0 + usage.runNanos() - before.runNanos());
        coreWait += (waiting - coreWait) / 2;
        onCoreWait.accept(waiting);
        return waiting;
    }
}
