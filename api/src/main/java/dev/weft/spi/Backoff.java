package dev.weft.spi;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Exponential back-off with jitter. */
public record Backoff(Duration first, Duration longest) {
    /** The delay after that many failures in a row, of which there is at least one. */
    public Duration after(int failures) {
        return after(failures, ThreadLocalRandom.current());
    }

    public Duration after(int failures, RandomGenerator random) {
        double full = Math.min(Math.scalb((double) TimeUnit.NANOSECONDS.convert(first), failures - 1), (double)
                TimeUnit.NANOSECONDS.convert(longest));
        return Duration.ofNanos((long) (full * random.nextDouble(0.5, 1)));
    }
}
