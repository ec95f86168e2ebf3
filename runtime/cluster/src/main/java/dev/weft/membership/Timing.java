package dev.weft.membership;

/**
 * The times that members and controllers must agree on, in nanoseconds.
 *
 * <p>Safety needs only {@code LEASE < LEASE_WAIT} as measured by any two clocks, so their rates may differ by 10%.
 */
public final class Timing {
    public static final long MILLI = 1_000_000;

    /** How often a member asks every controller for a renewal. */
    public static final long RENEW = 500 * MILLI;

    /** How often it asks while anything is unanswered. */
    public static final long RETRY = 250 * MILLI;

    /** A lease runs this long from the send of a request that a majority granted. */
    public static final long LEASE = 2_500 * MILLI;

    /** After this long since its last grant, a controller knows that the lease is over. */
    public static final long LEASE_WAIT = 2_750 * MILLI;

    private Timing() {}

    /** The least that another clock advances while one advances by this much, which may be negative. */
    public static long atLeast(long nanos) {
        return nanos >= 0 ? nanos - nanos / 11 : nanos + nanos / 10;
    }
}
