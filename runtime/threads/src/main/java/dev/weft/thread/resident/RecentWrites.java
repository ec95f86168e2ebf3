package dev.weft.thread.resident;

import dev.weft.model.Ref;

/**
 * Guesses which objects of this node are hot, without keeping anything for each. They share slots by hash. Times are in ticks of about
 * a millisecond, and wrap around.
 */
final class RecentWrites {
    private static final int SLOTS = 8_192;
    private static final int TICK_SHIFT = 20;

    /** Each write adds this much heat, and heat falls with the clock. So it builds up above 33 writes a second. */
    private static final int HEAT_OF_A_WRITE = 29;

    private static final int HOT = 5 * HEAT_OF_A_WRITE;
    private static final int MOST_HEAT = 33 * HEAT_OF_A_WRITE;

    /** For each slot, the time at which its heat is gone. */
    private final int[] coldAt = new int[SLOTS];

    void wrote(Ref ref, long nowNanos) {
        coldAt[slot(ref)] = ticks(nowNanos) + Math.min(heat(ref, nowNanos) + HEAT_OF_A_WRITE, MOST_HEAT);
    }

    boolean isHot(Ref ref, long nowNanos) {
        return heat(ref, nowNanos) > HOT;
    }

    private int heat(Ref ref, long nowNanos) {
        int left = coldAt[slot(ref)] - ticks(nowNanos);
        return left < 0 || left > MOST_HEAT ? 0 : left;
    }

    private static int ticks(long nanos) {
        return (int) (nanos >> TICK_SHIFT);
    }

    private static int slot(Ref ref) {
        return (int) (ref.hash() >>> 12) & (SLOTS - 1);
    }
}
