package dev.weft.member;

/**
 * Decides how far a heap may grow before its next cycle. Each cycle slows the calls that meet it, and all growth takes memory for good.
 *
 * <p>The first touch of a large page can stall a thread for milliseconds, and a heap is at its largest during a cycle, when its loop has least
 * time to spare. So a heap that must grow takes all its room at once. Later cycles fall due early enough to end within what was touched.
 */
final class HeapRoom {
    private static final long LEAST_GROWTH_BYTES = 24 << 20;

    /** After a cycle it rests this many times as long, since many parked threads make a cycle dear however small they are. */
    private static final int REST_PER_CYCLE = 40;

    private static final long LONGEST_REST_NANOS = 12_000_000_000L;

    /** The rest of the touched memory is for the wait for a turn, and for the cycle itself. */
    private static final double USABLE_SHARE = 0.8;

    /** Touched memory will do if it gives this share of the growth and the rest that are wanted. */
    private static final double ENOUGH_SHARE = 0.6;

    private final long limitBytes;

    /** In a rest the heap may grow by this much, however little is live. */
    private final long restBytes;

    private long liveBytes;
    private long restNanos;
    private double share = 1;

    /** The most that the heap has had beyond its live data. */
    private long touchedBytes;

    /** Since the last cycle, touched memory has proved too little. */
    private boolean isGrowing;

    HeapRoom(long limitBytes) {
        this.limitBytes = limitBytes;
        this.restBytes = Math.clamp(limitBytes / 8, 192 << 20, 512 << 20);
    }

    /** The heap has had {@code mostUsed} by the cycle's end. Until the next, it allows only that share of the usual growth and rest. */
    void collected(long mostUsed, long live, long cycleNanos, double nextShare) {
        touchedBytes = Math.max(touchedBytes, mostUsed - liveBytes);
        liveBytes = live;
        restNanos = Math.min(LONGEST_REST_NANOS, REST_PER_CYCLE * cycleNanos);
        share = nextShare;
        isGrowing = false;
    }

    long liveBytes() {
        return liveBytes;
    }

    /** How much more may be allocated, that long after the last cycle. */
    long bytesLeft(long used, long sinceNanos) {
        liveBytes = Math.min(liveBytes, used);
        long grown = used - liveBytes;
        long usable = (long) (share * USABLE_SHARE * touchedBytes);
        long enough = wanted(share * ENOUGH_SHARE, sinceNanos);
        isGrowing |= grown >= usable && grown < enough;
        if (isGrowing) {
            return wanted(share, sinceNanos) - grown;
        }
        // To fill touched memory again costs nothing. But a heap that is over half full makes the runtime drop objects.
        long refill = sinceNanos < LONGEST_REST_NANOS ? Math.min(restBytes / 8 * 7, limitBytes / 2 - liveBytes) : 0;
        return Math.max(enough, Math.min(usable, Math.max(refill, wanted(share * USABLE_SHARE, sinceNanos)))) - grown;
    }

    private long wanted(double part, long sinceNanos) {
        return (long) (part * Math.max(liveBytes, sinceNanos < part * restNanos ? restBytes : LEAST_GROWTH_BYTES));
    }
}
