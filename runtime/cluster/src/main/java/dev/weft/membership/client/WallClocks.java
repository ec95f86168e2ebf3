package dev.weft.membership.client;

import dev.weft.membership.Timing;
import java.util.Arrays;

/** The controllers' wall clocks, as their grants have shown them. Their median is right while only a minority is wrong. */
final class WallClocks {
    private static final long UNHEARD = Long.MIN_VALUE;

    /** By controller, how far its wall clock was ahead of the monotonic one here. It is replaced whole, and read without the lock. */
    private volatile long[] aheadMillis;

    WallClocks(int controllers) {
        long[] none = new long[controllers];
        Arrays.fill(none, UNHEARD);
        aheadMillis = none;
    }

    void read(int controller, long wallMillis, long nowNanos) {
        long[] next = aheadMillis.clone();
        next[controller] = wallMillis - Math.floorDiv(nowNanos, Timing.MILLI);
        aheadMillis = next;
    }

    /** This process's own clock stands in for each controller that it has never heard. */
    long medianMillis(long ownMillis, long nowNanos) {
        long[] times = aheadMillis.clone();
        for (int i = 0; i < times.length; i++) {
            times[i] = times[i] == UNHEARD ? ownMillis : times[i] + Math.floorDiv(nowNanos, Timing.MILLI);
        }
        Arrays.sort(times);
        return times[times.length / 2];
    }
}
