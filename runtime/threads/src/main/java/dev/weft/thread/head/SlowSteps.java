package dev.weft.thread.head;

import dev.weft.thread.base.Limits;

/**
 * Tells slow disks or links from a fault. A fault holds up a step, and the steps after it are quick again. So several slow
 * ones that have all ended are the pace at which the thread gets on. The longest of them may still be a fault's.
 */
final class SlowSteps {
    /** Quicker calls and saves count enough by themselves. */
    private static final long SLOW_NANOS = 150 * Limits.MILLI;

    private static final int SEVERAL = 3;

    private int count;
    private long totalNanos;
    private long longestNanos;

    void ended(long nanos) {
        if (nanos > SLOW_NANOS) {
            count++;
            totalNanos += nanos;
            longestNanos = Math.max(longestNanos, nanos);
        }
    }

    /** How much of their time counts as progress. */
    long countedNanos() {
        return count < SEVERAL ? 0 : totalNanos - longestNanos;
    }

    void clear() {
        count = 0;
        totalNanos = 0;
        longestNanos = 0;
    }
}
