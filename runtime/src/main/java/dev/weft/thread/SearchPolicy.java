package dev.weft.thread;

/**
 * When one member may send more copies of an interrupt that has no answer. A fault makes a few interrupts slow, and more
 * copies save them. Load makes all of them slow, and more copies would add to it. So the wait follows the usual round trip,
 * and the copies come out of a token bucket.
 */
final class SearchPolicy {
    private static final long SHORTEST_WAIT_NANOS = 40 * Limits.MILLI;

    /** It leaves a search the other half of the 200 ms. */
    private static final long LONGEST_WAIT_NANOS = 100 * Limits.MILLI;

    private static final long NANOS_PER_COPY = 2 * Limits.MILLI;
    private static final long MOST_COPIES = 4_096;

    private long usualNanos;

    /** When the bucket is full again. */
    private long fullAtNanos;

    SearchPolicy(long nowNanos) {
        fullAtNanos = nowNanos;
    }

    /** An interrupt was answered without a search. The others would measure a fault, and not the load. */
    void answeredIn(long nanos) {
        usualNanos += (nanos - usualNanos) / 16;
    }

    long waitNanos() {
        return Math.clamp(4 * usualNanos, SHORTEST_WAIT_NANOS, LONGEST_WAIT_NANOS);
    }

    /** Takes the tokens for that many copies, if there are enough. A wide search leaves half for the narrow ones. */
    boolean allows(int copies, boolean wide, long nowNanos) {
        long owedNanos = Math.max(0, fullAtNanos - nowNanos) + copies * NANOS_PER_COPY;
        if (owedNanos > (wide ? MOST_COPIES / 2 : MOST_COPIES) * NANOS_PER_COPY) {
            return false;
        }
        fullAtNanos = nowNanos + owedNanos;
        return true;
    }
}
