package dev.weft.check.record;

/**
 * Microseconds since 1970, counted on the machine's monotonic clock so that wall-clock jumps do not show. Processes of
 * one machine that use the same offset agree exactly.
 */
public record Clock(long offsetMicros) {
    public static Clock fromWallClock() {
        return new Clock(System.currentTimeMillis() * 1_000 - System.nanoTime() / 1_000);
    }

    public long now() {
        return at(System.nanoTime());
    }

    /** Converts a reading of {@link System#nanoTime} taken by any process of this machine. */
    public long at(long nanoTime) {
        return offsetMicros + nanoTime / 1_000;
    }
}
