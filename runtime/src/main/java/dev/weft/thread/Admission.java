package dev.weft.thread;

/**
 * When a member may start threads. A backlog should wait at its origin, where it costs nothing, and not in the nodes'
 * queues, where it would delay interrupts and errors.
 *
 * <p>Nothing starts for a moment after a node has said that it is overloaded. That news comes late, since a thread makes
 * most of its calls well after its start. So for a while after it, and after a failure, which often brings retries,
 * threads also start no faster than a few times the usual rate.
 */
final class Admission {
    private static final long SLOT_NANOS = 5 * Limits.MILLI;
    private static final long CAREFUL_NANOS = 5_000 * Limits.MILLI;
    private static final double MOST_OVER_USUAL = 2;
    private static final double LEAST_PER_SLOT = 10;

    /** In slots, how slowly the usual rate follows the actual one. It outlasts the pause for a failover. */
    private static final double RISE_SLOTS = 200;

    private static final double FALL_SLOTS = 800;

    private long slot;
    private int started;
    private double usual;
    private long heldUntil;
    private long carefulUntil;

    Admission(long now) {
        slot = Math.floorDiv(now, SLOT_NANOS);
        heldUntil = now;
        carefulUntil = now;
    }

    boolean admits(long now) {
        advance(now);
        return now - heldUntil >= 0
                && (now - carefulUntil >= 0 || started < Math.max(LEAST_PER_SLOT, MOST_OVER_USUAL * usual));
    }

    void started() {
        started++;
    }

    void overloaded(long now) {
        heldUntil = now + Limits.HOLD_BACK_NANOS;
        failed(now);
    }

    void failed(long now) {
        carefulUntil = now + CAREFUL_NANOS;
    }

    private void advance(long now) {
        long present = Math.floorDiv(now, SLOT_NANOS);
        if (present != slot) {
            usual += (started - usual) / (started > usual ? RISE_SLOTS : FALL_SLOTS);
            usual *= Math.exp((slot + 1 - present) / FALL_SLOTS);
            slot = present;
            started = 0;
        }
    }
}
