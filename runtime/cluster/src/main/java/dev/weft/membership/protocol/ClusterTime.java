package dev.weft.membership.protocol;

/**
 * A reading of one controller's monotonic clock, packed in a {@code long}: the clock's name, which is drawn at random when
 * the controller starts, and milliseconds, which wrap after 49 days.
 */
public final class ClusterTime {
    /** A time on no clock. */
    public static final long UNKNOWN = 0;

    private ClusterTime() {}

    /** A clock's name is positive. */
    public static long of(int clock, long millis) {
        return ((long) clock << Integer.SIZE) | Integer.toUnsignedLong((int) millis);
    }

    public static int clock(long time) {
        return (int) (time >>> Integer.SIZE);
    }

    public static long plusMillis(long time, long millis) {
        return of(clock(time), time + millis);
    }

    /** For two times on one clock that are less than 24 days apart. */
    public static long millisBetween(long from, long to) {
        return (int) (to - from);
    }
}
