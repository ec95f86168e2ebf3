package dev.weft.thread.lifecycle;

import dev.weft.thread.base.Limits;

/**
 * When a member may start threads. A backlog should wait at its origin, where it costs nothing, and not in the nodes'
 * queues, where it would fill their heaps and delay interrupts and errors.
 *
 * <p>Starts are free until nodes report that this member's threads have queued long, or until one fails, which often
 * brings retries. For a while after that, their rate depends on the <em>delay</em>: the reported queueing, shared out
 * over all threads. With none, it is twice the usual rate. At the target, a thread starts for each that ends. Above it,
 * fewer start than end. So one slow node among hundreds slows nobody else, until its queue is very long.
 */
final class Admission {
    private static final long SLOT_NANOS = 5 * Limits.MILLI;
    private static final long CAREFUL_NANOS = 5_000 * Limits.MILLI;
    private static final double TARGET_DELAY_MILLIS = 25;
    private static final double MOST_OVER_USUAL = 2;
    private static final double LEAST_USUAL = 5;

    /** So few threads cannot overload anything, whatever they queue for. */
    private static final int FEW_THREADS = 500;

    /** In slots, how slowly the usual rate follows the actual one. It outlasts the pause for a failover. */
    private static final double RISE_SLOTS = 200;

    private static final double FALL_SLOTS = 800;

    /** In slots, how long ends and reports are remembered. */
    private static final double RECENT_SLOTS = 10;

    private long slot;
    private int started;
    private long carefulUntil;

    // Averages for one slot.
    private double usual;
    private double ending;
    private double queuedMillis;

    Admission(long now) {
        slot = Math.floorDiv(now, SLOT_NANOS);
        carefulUntil = now;
    }

    boolean admits(long now, int live) {
        advance(now);
        return now - carefulUntil >= 0 || started < limit(live);
    }

    private double limit(int live) {
        double base = Math.max(usual, LEAST_USUAL);
        double most = MOST_OVER_USUAL * base;
        if (live < FEW_THREADS) {
            return most;
        }
        double room = most * (1 - queuedMillis / base / TARGET_DELAY_MILLIS);
        return Math.floor(Math.min(most, Math.max(ending / 2, ending + room)));
    }

    void started() {
        started++;
    }

    void ended(long now) {
        advance(now);
        ending += 1 / RECENT_SLOTS;
    }

    /** Threads of this member have spent that long, in all, in a node's queues. */
    void queued(long now, long millis) {
        advance(now);
        queuedMillis += millis / RECENT_SLOTS;
        carefulUntil = now + CAREFUL_NANOS;
    }

    void failed(long now) {
        carefulUntil = now + CAREFUL_NANOS;
    }

    private void advance(long now) {
        long present = Math.floorDiv(now, SLOT_NANOS);
        if (present != slot) {
            usual += (started - usual) / (started > usual ? RISE_SLOTS : FALL_SLOTS);
            usual *= Math.exp((slot + 1 - present) / FALL_SLOTS);
            double kept = Math.exp((slot - present) / RECENT_SLOTS);
            ending *= kept;
            queuedMillis *= kept;
            slot = present;
            started = 0;
        }
    }
}
