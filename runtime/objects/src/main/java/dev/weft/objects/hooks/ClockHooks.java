package dev.weft.objects.hooks;

import java.time.Duration;
import java.time.Instant;

/**
 * One {@link System#nanoTime} for the woven code of all processes. A reading is saved and sent like any number, as in a rate limiter,
 * so it must mean the same on another machine and after a reboot.
 */
public final class ClockHooks {
    private static final Instant ORIGIN = Instant.parse("2025-01-01T00:00:00Z");
    private static final int SAMPLES = 8;

    /** The wall clock is read only for this, so a jump of it does not show in a running process. */
    private static final long OFFSET_NANOS = offset();

    private ClockHooks() {}

    public static long nanoTime() {
        return System.nanoTime() + OFFSET_NANOS;
    }

    /** A pause between the two readings makes a sample too small, so the largest is the best. */
    private static long offset() {
        long best = Long.MIN_VALUE;
        for (int i = 0; i < SAMPLES; i++) {
            Instant wall = Instant.now();
            long nanos = System.nanoTime();
            best = Math.max(best, Duration.between(ORIGIN, wall).toNanos() - nanos);
        }
        return best;
    }
}
