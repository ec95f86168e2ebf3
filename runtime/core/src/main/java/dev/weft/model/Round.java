package dev.weft.model;

/** A round is a coarse time in a long: a view's epoch, and then a count that the controllers raise four times a second. */
public final class Round {
    private static final int COUNT_BITS = 28;

    public static final int MAX_COUNT = (1 << COUNT_BITS) - 1;

    private Round() {}

    public static long of(long epoch, int count) {
        return epoch << COUNT_BITS | count;
    }

    public static long epoch(long round) {
        return round >>> COUNT_BITS;
    }
}
