package dev.weft.loop;

import java.util.List;
import java.util.Objects;

/**
 * How many computers are of use: about as many as the cores that they get. Other processes, and this one's other threads, decide that.
 * More would finish nothing sooner. Each would also stand between a short call and its core, and each pause of the JVM waits until all have had one.
 * Only the watchdog updates it.
 */
final class ComputerLimit {
    private static final long WINDOW_NANOS = 100_000_000;

    /** Each computer is to have about this much of a core. */
    private static final double FAIR_SHARE = 0.8;

    /** If they have this much, more are tried. */
    private static final double AMPLE_SHARE = 0.9;

    /** The cores may be taken by programs that do not give way, or by the machine's host. So a part of the computers always stays. */
    private static final int KEPT_ONE_IN = 4;

    private final int most;
    private volatile int limit;
    private long windowStartNanos = System.nanoTime();

    ComputerLimit(int most) {
        this.most = most;
        this.limit = most;
    }

    int get() {
        return limit;
    }

    boolean isLowered() {
        return limit < most;
    }

    /** Counts the carriers that were computers at both ends of the window. */
    void look(List<Carrier> carriers, long now) {
        long took = now - windowStartNanos;
        if (took < WINDOW_NANOS) {
            return;
        }
        windowStartNanos = now;
        int computers = 0;
        long cpuNanos = 0;
        for (Carrier carrier : carriers) {
            long before = carrier.cpuNanosAsComputer;
            boolean computes = carrier.role == Carrier.Role.COMPUTER && carrier.stretch() != 0;
            carrier.cpuNanosAsComputer =
                    computes ? Objects.requireNonNull(carrier.os).cpuNanos() : 0;
            if (computes && before != 0) {
                computers++;
                cpuNanos += carrier.cpuNanosAsComputer - before;
            }
        }
        update(computers, (double) cpuNanos / took);
    }

    /** So many computers have together had so many cores. */
    void update(int computers, double cores) {
        limit = cores < AMPLE_SHARE * computers
                ? Math.clamp(Math.round(cores / FAIR_SHARE), Math.ceilDiv(most, KEPT_ONE_IN), limit)
                : Math.min(most, limit + Math.ceilDiv(limit, 4));
    }
}
