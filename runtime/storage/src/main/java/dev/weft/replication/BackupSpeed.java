package dev.weft.replication;

/**
 * How long another node takes to answer a flush. A primary flushes to the faster of its two backups, which keeps waits
 * short and takes work off a machine that is full. It only steers.
 */
final class BackupSpeed {
    /** A node that is not flushed to looks twice as fast after each such period, so that it is tried again. */
    private static final long FORGET_NANOS = 250_000_000;

    private static final long LONGEST_COUNTED_NANOS = 100_000_000;

    /** Nodes that differ by less than this and a quarter are not told apart, since flushes to one node share messages. */
    private static final long MARGIN_NANOS = 500_000;

    private long meanNanos;
    private long sampledAtNanos;

    void took(long nanos, long now) {
        long recalled = recalledNanos(now);
        meanNanos = recalled + (Math.min(nanos, LONGEST_COUNTED_NANOS) - recalled) / (recalled < meanNanos ? 2 : 8);
        sampledAtNanos = now;
    }

    long recalledNanos(long now) {
        return meanNanos >> Math.clamp((now - sampledAtNanos) / FORGET_NANOS, 0, Long.SIZE - 1);
    }

    static boolean isClearlyLess(long nanos, long otherNanos) {
        return nanos + nanos / 4 + MARGIN_NANOS < otherNanos;
    }
}
