package dev.weft.thread.head;

import dev.weft.thread.base.Limits;

/**
 * Tells slow disks or links from a fault. A fault holds up a step, and the steps after it are quick again. So several slow
 * ones that have all ended are the pace at which the thread gets on. The longest of them may still be a fault's.
 *
 * <p>A save can take two of a disk's jobs, since the thread's last record is flushed at its home meanwhile. Three such saves
 * would outlast the call's time limit, so two very slow ones in a row are enough.
 */
final class SlowSteps {
    /** Quicker calls and saves count enough by themselves. */
    static final long SLOW_NANOS = 150 * Limits.MILLI;

    private static final long VERY_SLOW_NANOS = 500 * Limits.MILLI;
    private static final int SEVERAL = 3;

    private int count;
    private long totalNanos;
    private long longestNanos;

    /** The time of the last save if that was very slow, and else 0. */
    private long lastSaveNanos;

    /** The time of the last two saves if both were, until it has been counted. */
    private long twoSavesNanos;

    void ended(long nanos, boolean isSave) {
        if (isSave) {
            long saveNanos = nanos > VERY_SLOW_NANOS ? nanos : 0;
            twoSavesNanos = saveNanos == 0 || lastSaveNanos == 0 ? 0 : lastSaveNanos + saveNanos;
            lastSaveNanos = saveNanos;
        }
        if (nanos > SLOW_NANOS) {
            count++;
            totalNanos += nanos;
            longestNanos = Math.max(longestNanos, nanos);
        }
    }

    /** How much of their time counts as progress. */
    long countedNanos() {
        return Math.max(twoSavesNanos, count < SEVERAL ? 0 : totalNanos - longestNanos);
    }

    void clear() {
        twoSavesNanos = 0;
        count = 0;
        totalNanos = 0;
        longestNanos = 0;
    }
}
