package dev.weft.membership.client;

import dev.weft.membership.Timing;
import dev.weft.membership.protocol.ClusterTime;
import org.jspecify.annotations.Nullable;

/**
 * What a member knows of the controllers' clocks. Each grant carries a reading, which was taken between the send of the
 * request and the arrival of the grant. So two members can pass a deadline without ever having spoken to each other.
 * Each conversion errs to one known side.
 */
final class ControllerClocks {
    /** A controller that has been silent for this long may be unknown to new members. */
    private static final long STALE_NANOS = 3 * Timing.RENEW;

    /** One run of one controller. It keeps the tightest bound on each side, since a pause makes a grant's bounds loose. */
    private static final class Clock {
        /** The clock had reached this by {@link #reachedAt}. */
        long reached;

        long reachedAt;

        /** The clock had not passed this at {@link #unpassedAt}. */
        long unpassed;

        long unpassedAt;
        long heardAt;

        Clock(long reading, long sentAt, long now) {
            reached = reading;
            reachedAt = now;
            unpassed = ClusterTime.plusMillis(reading, 1); // readings are rounded down
            unpassedAt = sentAt;
            heardAt = now;
        }

        long toClusterTime(long nanos) {
            return ClusterTime.plusMillis(reached, Math.floorDiv(Timing.atLeast(nanos - reachedAt), Timing.MILLI));
        }

        long toLatestClusterTime(long nanos) {
            return ClusterTime.plusMillis(unpassed, Math.ceilDiv(-Timing.atLeast(unpassedAt - nanos), Timing.MILLI));
        }

        long toNanos(long time) {
            return unpassedAt + Timing.atLeast(ClusterTime.millisBetween(unpassed, time) * Timing.MILLI);
        }

        /** Whether a newer reading is behind what these bounds allow, as after its machine was suspended. */
        boolean hasStoodStill(Clock newer) {
            return ClusterTime.millisBetween(toClusterTime(newer.unpassedAt), newer.unpassed) < 0;
        }

        void tighten(Clock newer) {
            heardAt = newer.heardAt;
            if (hasStoodStill(newer) || ClusterTime.millisBetween(toClusterTime(newer.reachedAt), newer.reached) >= 0) {
                reached = newer.reached;
                reachedAt = newer.reachedAt;
            }
            if (newer.unpassedAt >= toNanos(newer.unpassed)) {
                unpassed = newer.unpassed;
                unpassedAt = newer.unpassedAt;
            }
        }
    }

    private final @Nullable Clock[] clocks;

    /** The clock on which this member gives its times. */
    private @Nullable Clock chosen;

    ControllerClocks(int controllers) {
        clocks = new Clock[controllers];
    }

    void granted(int controller, long reading, long sentAt, long now) {
        Clock clock = clocks[controller];
        if (clock != null && ClusterTime.clock(clock.reached) == ClusterTime.clock(reading)) {
            clock.tighten(new Clock(reading, sentAt, now));
        } else {
            clock = new Clock(reading, sentAt, now);
            clocks[controller] = clock;
        }
        if (chosen == null || now - chosen.heardAt > STALE_NANOS) {
            chosen = clock;
        }
    }

    long toClusterTime(long nanos) {
        return chosen == null ? ClusterTime.UNKNOWN : chosen.toClusterTime(nanos);
    }

    long toLatestClusterTime(long nanos) {
        return chosen == null ? ClusterTime.UNKNOWN : chosen.toLatestClusterTime(nanos);
    }

    /** 0 for a time on a clock that this member has not read. */
    long nanosUntil(long time, long now) {
        Clock clock = clockOf(time);
        return clock == null ? 0 : clock.toNanos(time) - now;
    }

    /** As {@link #nanosUntil}, but this errs the other way. */
    long nanosSince(long time, long now) {
        Clock clock = clockOf(time);
        return clock == null
                ? 0
                : Timing.atLeast(ClusterTime.millisBetween(time, clock.toClusterTime(now)) * Timing.MILLI);
    }

    private @Nullable Clock clockOf(long time) {
        for (Clock clock : clocks) {
            if (clock != null && ClusterTime.clock(clock.reached) == ClusterTime.clock(time)) {
                return clock;
            }
        }
        return null;
    }
}
