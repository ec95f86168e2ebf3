package dev.weft.loop;

import org.jspecify.annotations.Nullable;

/**
 * Spaces a loop's batches out while the machine is short of cores. A wake-up and its system calls cost more than several
 * hops, so processes that each wake for every message mostly wait for one another's kernel time.
 *
 * <p>The gap doubles while the leader waits long for a core, and halves when it does not, so a machine with idle cores
 * pays no latency.
 */
final class Pacer {
    private static final long WINDOW_NANOS = 100_000_000;
    private static final long SHORTEST_GAP_NANOS = 125_000;
    private static final long LONGEST_GAP_NANOS = 1_000_000;

    /** With fewer batches in a window, there is nothing to merge. */
    private static final int BUSY_BATCHES = 100;

    /** Time spent waiting for a core, over time spent on one. */
    private static final double SHORT_OF_CORES = 0.6;

    private static final double CORES_TO_SPARE = 0.2;

    private @Nullable OsThread sampled;
    private OsThread.Usage usage = OsThread.Usage.NONE;
    private long windowStartNanos;
    private int batches;
    private long gapNanos;

    /** How long after the start of the batch that has just ended the next may begin. */
    long gapNanos(long now, OsThread leader) {
        batches++;
        if (now - windowStartNanos >= WINDOW_NANOS) {
            if (gapNanos > 0 || batches >= BUSY_BATCHES) {
                adjust(leader);
            }
            windowStartNanos = now;
            batches = 0;
        }
        return gapNanos;
    }

    private void adjust(OsThread leader) {
        OsThread.Usage before = usage;
        usage = leader.usage();
        if (leader == sampled) {
            double waiting = (usage.waitNanos() - before.waitNanos()) / (1.0 + usage.runNanos() - before.runNanos());
            if (waiting > SHORT_OF_CORES) {
                gapNanos = Math.min(LONGEST_GAP_NANOS, Math.max(SHORTEST_GAP_NANOS, 2 * gapNanos));
            } else if (waiting < CORES_TO_SPARE) {
                gapNanos = gapNanos > SHORTEST_GAP_NANOS ? gapNanos / 2 : 0;
            }
        }
        sampled = leader;
    }
}
