package dev.weft.member;

/** Decides how far a heap may grow before its next cycle. Each cycle slows the calls that meet it, and all growth takes memory for good. */
final class HeapRoom {
    private static final long LEAST_GROWTH_BYTES = 24 << 20;

    /** After a cycle it rests this many times as long, since many parked threads make a cycle dear however small they are. */
    private static final int REST_PER_CYCLE = 40;

    private static final long LONGEST_REST_NANOS = 12_000_000_000L;

    private final long limitBytes;

    /** In a rest the heap may grow by this much, however little is live. */
    private final long restBytes;

    private long liveBytes;
    private long restNanos;
    private double share = 1;

    /** The most that was in use when a cycle fell due. What came later does not count, or the heap would creep up. */
    private long touchedBytes;

    private boolean isDue;

    HeapRoom(long limitBytes) {
        this.limitBytes = limitBytes;
        this.restBytes = Math.clamp(limitBytes / 8, 192 << 20, 512 << 20);
    }

    /** Until the next cycle, it allows only that share of the usual growth and rest. */
    void collected(long live, long cycleNanos, double nextShare) {
        liveBytes = live;
        restNanos = Math.min(LONGEST_REST_NANOS, REST_PER_CYCLE * cycleNanos);
        share = nextShare;
        isDue = false;
    }

    long liveBytes() {
        return liveBytes;
    }

    /** How much more may be allocated, that long after the last cycle. */
    long bytesLeft(long used, long sinceNanos) {
        liveBytes = Math.min(liveBytes, used);
        boolean resting = sinceNanos < share * restNanos;
        long most = liveBytes + (long) (share * Math.max(liveBytes, resting ? restBytes : LEAST_GROWTH_BYTES));
        if (used >= most && !isDue) {
            isDue = true;
            touchedBytes = Math.max(touchedBytes, used);
        }
        // To fill touched memory again costs nothing. But a heap that is over half full makes the runtime drop objects.
        long free = Math.min(Math.min(touchedBytes, limitBytes / 2), liveBytes + restBytes / 8 * 7);
        return (sinceNanos < LONGEST_REST_NANOS ? Math.max(most, free) : most) - used;
    }
}
