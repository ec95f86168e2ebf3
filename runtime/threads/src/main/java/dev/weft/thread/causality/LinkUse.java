package dev.weft.thread.causality;

import dev.weft.thread.base.Limits;

/**
 * Guesses whether a message to a peer would share its packet with others. A wrong guess costs only time.
 */
final class LinkUse {
    /** A link that has carried a head this recently is likely to carry another soon. */
    private static final long BUSY_NANOS = 20 * Limits.MILLI;

    /** Heads this close together are probably one caller's loop. */
    private static final long BURST_NANOS = 2 * Limits.MILLI;

    /** Over how many heads the share that found a busy link is averaged. */
    private static final double RECENT_HEADS = 64;

    private static final int SLOTS = 1024;

    /** When a head last left for a peer. Peers share slots by hash. */
    private final long[] lastSentNanos = new long[SLOTS];

    private double busyShare;

    void headLeft(long peer, long now) {
        busyShare += ((wasUsedWithin(peer, now, BUSY_NANOS) ? 1 : 0) - busyShare) / RECENT_HEADS;
        lastSentNanos[slot(peer)] = now;
    }

    /** False if this member's heads mostly take a few busy links, or if one has only just taken this. */
    boolean isQuiet(long peer, long now) {
        return busyShare < 0.75 && !wasUsedWithin(peer, now, BURST_NANOS);
    }

    private boolean wasUsedWithin(long peer, long now, long nanos) {
        long last = lastSentNanos[slot(peer)];
        return last != 0 && now - last < nanos;
    }

    private static int slot(long peer) {
        return Long.hashCode(peer) & (SLOTS - 1);
    }
}
