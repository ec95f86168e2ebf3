package dev.weft.thread.fencing;

import dev.weft.thread.base.Limits;

/**
 * Tells threads that died together and only await their turn from those that are stuck. Listing the former would end no barrier
 * sooner, and reading the lists would take every member's time just when it has least.
 *
 * <p>A crowd <em>moves</em> while its threads stop at some hundreds a second. Only those count that began to unwind soon after the
 * oldest that still does. They run out, so no stream of later deaths keeps a stuck thread off the list.
 */
final class Crowd {
    private static final long NANOS_PER_THREAD = 4 * Limits.MILLI;
    private static final long TOGETHER_NANOS = 4_000 * Limits.MILLI;

    private long movingUntil;

    Crowd(long now) {
        movingUntil = now;
    }

    boolean isMoving(long now) {
        return movingUntil - now > 0;
    }

    /** A thread has stopped, which began to unwind that long after the oldest. */
    void stopped(long now, long afterOldestNanos) {
        if (afterOldestNanos < TOGETHER_NANOS) {
            allow(now, Math.max(0, movingUntil - now) + NANOS_PER_THREAD);
        }
    }

    /** That many threads cannot stop yet, since some node is still finding its dead. The barrier waits for that node anyway. */
    void heldUp(long now, int threads) {
        allow(now, Math.max(movingUntil - now, threads * NANOS_PER_THREAD));
    }

    private void allow(long now, long nanos) {
        movingUntil = now + Math.min(nanos, Limits.STUCK_NANOS);
    }
}
