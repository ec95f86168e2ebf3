package dev.weft;

import java.time.Duration;

/**
 * How {@link Weft#start(Retry, java.util.concurrent.Callable)} runs a task again after {@link ThreadFailedError}. The
 * delay doubles with each attempt, and a random part of up to half is taken off, so that threads which failed together
 * do not return together.
 *
 * @param attempts how often the task runs at most, the first time included
 * @param firstDelay the delay before the second attempt
 * @param longestDelay the delay at which doubling stops
 */
public record Retry(int attempts, Duration firstDelay, Duration longestDelay) {
    /** 10 attempts, with delays from 100 ms to 5 s. That outlasts a failover. */
    public static final Retry DEFAULT = new Retry(10, Duration.ofMillis(100), Duration.ofSeconds(5));

    /** Throws {@link IllegalArgumentException} unless there is an attempt, and the delays are positive and in order. */
    public Retry {
        if (attempts < 1) {
            throw new IllegalArgumentException("a retry needs at least 1 attempt, not " + attempts);
        }
        if (!firstDelay.isPositive() || firstDelay.compareTo(longestDelay) > 0) {
            throw new IllegalArgumentException("a retry's first delay must be positive and no longer than its longest,"
                    + " but they are " + firstDelay + " and " + longestDelay);
        }
    }

    /** The same delays, with this many attempts. */
    public Retry withAttempts(int count) {
        return new Retry(count, firstDelay, longestDelay);
    }

    /** The same number of attempts, with these delays. */
    public Retry withDelays(Duration first, Duration longest) {
        return new Retry(attempts, first, longest);
    }
}
