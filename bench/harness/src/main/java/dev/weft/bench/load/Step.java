package dev.weft.bench.load;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * One period of load: a warm-up, and without a break the timed window.
 *
 * @param rate of one driver, in plans/s
 * @param faultNanos when faults will be injected, in rising order
 */
public record Step(double rate, long fromNanos, long toNanos, long[] faultNanos) {
    static final long EXCUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    boolean covers(long nanos) {
        return nanos >= fromNanos && nanos < toNanos;
    }

    OptionalLong latestFault(long nanos) {
        for (int i = faultNanos.length - 1; i >= 0; i--) {
            if (faultNanos[i] <= nanos) {
                return OptionalLong.of(faultNanos[i]);
            }
        }
        return OptionalLong.empty();
    }

    /** The latency that counts, which starts over when the latest fault's excuse ends. Negative if it is excused. */
    long countedNanos(long dueNanos, long endNanos) {
        OptionalLong fault = latestFault(endNanos);
        return endNanos - (fault.isEmpty() ? dueNanos : Math.max(dueNanos, fault.getAsLong() + EXCUSE_NANOS));
    }
}
