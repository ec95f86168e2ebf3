package dev.weft.controller.quorum;

import dev.weft.membership.Timing;

/**
 * A controller's unit of waiting. Ticks are counted as they run, so time that the process spends paused or starved
 * never counts against anybody else.
 */
public final class Ticks {
    private static final int MILLIS = 50;
    public static final long NANOS = MILLIS * Timing.MILLI;

    private Ticks() {}

    public static int ofMillis(int millis) {
        return millis / MILLIS;
    }

    public static long toMillis(long ticks) {
        return ticks * MILLIS;
    }
}
