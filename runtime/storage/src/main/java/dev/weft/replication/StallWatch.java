package dev.weft.replication;

import dev.weft.loop.Loop;

/**
 * Tells whether this process <em>stalls</em>: it is frozen for most of the time, as by swapping or a throttled machine, but never for long
 * enough to lose its lease. Every call to its shards then waits for its next moment of running.
 *
 * <p>Only long gaps count. A loop that is merely short of cores still turns several times in one. The timer runs only while the node has
 * work, or stalls.
 */
final class StallWatch {
    private static final long TICK_NANOS = 100_000_000;
    private static final long GAP_NANOS = 500_000_000;

    /** One gap counts for at most this, so that a single pause is no stalling. */
    private static final long MOST_FOR_A_GAP_NANOS = 1_000_000_000;

    /** It leaves time for a failover before the calls that the first gap held up have had their 5 s. */
    private static final long TOO_MUCH_NANOS = 2_500_000_000L;

    /** Running makes up for this many times as long frozen. */
    private static final int RUNNING_WEIGHT = 2;

    /** A node that took its shards back at once might only lose them again. */
    private static final long PROBATION_NANOS = 30_000_000_000L;

    private final Loop loop;
    private final Runnable onChange;

    private long tickNanos;
    private long frozenNanos;
    private long stallsUntil;
    private boolean stalls;
    private boolean hasWork;
    private boolean ticking;

    StallWatch(Loop loop, Runnable onChange) {
        this.loop = loop;
        this.onChange = onChange;
        tickNanos = loop.nanoTime();
    }

    boolean stalls() {
        return stalls;
    }

    /** The node has work. */
    void keepWatching() {
        hasWork = true;
        if (!ticking) {
            long now = loop.nanoTime();
            ran(now - tickNanos);
            tickNanos = now;
            ticking = true;
            loop.schedule(TICK_NANOS, this::tick);
        }
    }

    private void ran(long nanos) {
        frozenNanos = Math.max(0, frozenNanos - RUNNING_WEIGHT * nanos);
    }

    private void tick() {
        long now = loop.nanoTime();
        long elapsed = now - tickNanos;
        tickNanos = now;
        if (elapsed > GAP_NANOS) {
            frozenNanos = Math.min(TOO_MUCH_NANOS, frozenNanos + Math.min(elapsed, MOST_FOR_A_GAP_NANOS));
        } else {
            ran(elapsed);
        }
        boolean stalled = stalls;
        if (frozenNanos == TOO_MUCH_NANOS) {
            stallsUntil = now + PROBATION_NANOS;
            stalls = true;
        }
        stalls &= stallsUntil - now > 0;
        ticking = hasWork || stalls;
        hasWork = false;
        if (ticking) {
            loop.schedule(TICK_NANOS, this::tick);
        }
        if (stalls != stalled) {
            onChange.run();
        }
    }
}
