package dev.weft.placement;

/**
 * The fewest and the most writes a second that a shard's primary has lately counted. The two are apart while the load changes,
 * so the planner can tell a burst from a key that stays hot.
 */
public record WriteRate(int low, int high) {
    public static final WriteRate NONE = new WriteRate(0, 0);

    /** A smaller change is chance, or too small to move a shard for. */
    private static final int LEAST_CHANGE = 8;

    /** Whether this is far enough from what the map has to be worth a report. */
    public boolean differsFrom(WriteRate known) {
        return (high == 0 && known.high > 0) || areApart(low, known.low) || areApart(high, known.high);
    }

    private static boolean areApart(int one, int other) {
        return Math.abs(one - other) >= Math.max(LEAST_CHANGE, Math.min(one, other) / 2);
    }

    public long packed() {
        return (long) low << Integer.SIZE | high;
    }

    static WriteRate unpack(long packed) {
        int low = (int) (packed >>> Integer.SIZE);
        int high = (int) packed;
        if (low < 0 || high < low) {
            throw new IllegalArgumentException("malformed input: a rate from " + low + " to " + high);
        }
        return packed == 0 ? NONE : new WriteRate(low, high);
    }
}
