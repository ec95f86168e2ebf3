package dev.weft.thread.state;

/** One origin's voucher for all the segments on this member that it has <em>covered</em>. Guarded by the loop lock. */
public final class Blanket {
    private long untilNanos;
    private long clusterTime;
    private boolean hasLapsed;

    /** How many segments it covers. {@link ActiveSegments} keeps this. */
    int covered;

    public Blanket(long now) {
        untilNanos = now;
    }

    /** Takes a promise, by this member's clock and as a cluster time, unless it has a later one. */
    public void extend(long nanos, long asClusterTime) {
        if (nanos - untilNanos > 0) {
            untilNanos = nanos;
            hasLapsed = false;
            clusterTime = asClusterTime;
        }
    }

    /** Gives the segment the present promise to keep. */
    public void passTo(ThreadSegment segment) {
        segment.extendVoucher(untilNanos, clusterTime);
    }

    public long nanosLeft(long now) {
        return untilNanos - now;
    }

    /** Its time is over. Returns whether that is news. */
    public boolean takeLapse() {
        boolean isNews = !hasLapsed;
        hasLapsed = true;
        return isNews;
    }

    public boolean isInUse() {
        return covered > 0;
    }
}
