package dev.weft.thread.lifecycle;

import dev.weft.thread.base.Limits;

/**
 * When a member may start a thread, and when it refuses to. A backlog should wait at its origin, where it costs little. In the
 * nodes' queues it would fill their heaps, hold locks, and delay interrupts and errors.
 *
 * <p>A thread is <em>in flight</em> unless it is {@linkplain Census idle}, and starts are free while those fit in a window. Past that they
 * trickle in, up to a few windows, so that neither a fault nor long-lived work stops them at once.
 *
 * <p>Other starts wait. A burst or a fault makes a queue that goes away, so only one that stands with no fault is overload. Newcomers
 * are then refused at once, which keeps the queue short.
 */
final class Admission {
    static final int LEAST_WINDOW = 2_000;
    static final int MOST_WINDOWS = 5;
    private static final int WINDOW_PER_NODE = 125;

    /** One origin can keep no more threads busy, however many nodes there are. More would only stand in their queues. */
    static final int LARGEST_WINDOW = 20_000;

    /** The time between two starts past the window: while no member is overloaded, and while one is. */
    private static final long TRICKLE_NANOS = Limits.MILLI / 2;

    private static final long SLOW_TRICKLE_NANOS = 10 * Limits.MILLI;

    /** How much unused time the trickle may make up for. */
    private static final long CATCH_UP_NANOS = 20 * Limits.MILLI;

    /** A shorter queue is no reason to refuse, so a program with fewer starters is only ever slowed down. */
    static final int LONG_QUEUE = 1_000;

    /** Refusals begin once the first in the queue has waited this long. */
    private static final long STANDING_NANOS = 2_000 * Limits.MILLI;

    /** They then keep the wait this short, until there has been none for a while. */
    private static final long SHORT_WAIT_NANOS = 100 * Limits.MILLI;

    private static final long REFUSING_NANOS = 1_000 * Limits.MILLI;

    /** No refusals begin for this long after a fault, since its backlog and its retries are no lasting load. */
    private static final long RECOVERY_NANOS = 30_000 * Limits.MILLI;

    /** What the rule needs to know of the cluster. */
    interface Load {
        int inFlight();

        int nodes();

        boolean isAnyOverloaded();
    }

    private final Load load;
    private long nextTrickleNanos;
    private long refusingUntil;
    private long recoveringUntil;

    Admission(Load load, long now) {
        this.load = load;
        nextTrickleNanos = now;
        refusingUntil = now;
        recoveringUntil = now;
    }

    boolean admits(long now) {
        int inFlight = load.inFlight();
        return inFlight < window() || (inFlight < MOST_WINDOWS * window() && now - nextTrickleNanos >= 0);
    }

    private int window() {
        return Math.clamp((long) WINDOW_PER_NODE * load.nodes(), LEAST_WINDOW, LARGEST_WINDOW);
    }

    /** Comes before the thread is in flight. */
    void starting(long now) {
        if (load.inFlight() >= window()) {
            long behind = Math.min(now - nextTrickleNanos, CATCH_UP_NANOS);
            nextTrickleNanos = now - behind + (load.isAnyOverloaded() ? SLOW_TRICKLE_NANOS : TRICKLE_NANOS);
        }
    }

    /** Whether a start that finds no room is refused. That many wait already, the first of them for so long. */
    boolean refuses(long now, int waiting, long waitedNanos) {
        boolean tooLong = now - refusingUntil < 0
                ? waitedNanos > SHORT_WAIT_NANOS
                : (waitedNanos > STANDING_NANOS && now - recoveringUntil >= 0);
        if (waiting < LONG_QUEUE || !tooLong) {
            return false;
        }
        refusingUntil = now + REFUSING_NANOS;
        return true;
    }

    /** One of this origin's threads has failed, or so many nodes are silent that its threads will need one. */
    void sawFault(long now) {
        recoveringUntil = now + RECOVERY_NANOS;
    }
}
