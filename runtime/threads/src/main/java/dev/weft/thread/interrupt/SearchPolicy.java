package dev.weft.thread.interrupt;

import dev.weft.thread.base.Limits;

/**
 * When one member may send more copies of an interrupt that has no answer. A fault makes a few interrupts slow, and
 * more copies save them. Load makes all of them slow, and more copies would add to it. So the wait follows the usual
 * round trip, and the packets of a broadcast come out of a token bucket. Among a few nodes, all the rounds that
 * there is time for cost little, so they need no tokens and do not wait for a search.
 */
final class SearchPolicy {
    private static final long SHORTEST_WAIT_NANOS = 30 * Limits.MILLI;

    /** It leaves a search and a broadcast their shares of the 200 ms. */
    private static final long LONGEST_WAIT_NANOS = 60 * Limits.MILLI;

    private static final int FEW_NODES = 16;

    private static final long NANOS_PER_PACKET = 2 * Limits.MILLI;

    /** This many more copies in a packet cost its two ends about as much as the packet. */
    private static final int COPIES_PER_PACKET = 64;

    /**
     * What the tracker's answers have shown. The less a broadcast is likely to help, the more of the bucket it leaves
     * to others.
     */
    enum Clue {
        TRACKER_SILENT(8_192),
        /** The head has made no report, or has moved on since. A copy is following the calls. */
        PLACE_UNKNOWN(4_096),
        /** Most likely the head itself is out of reach. */
        PLACE_SILENT(1_024),
        /** The head has made no report, and a round would only save the hops of following its calls. */
        NOT_YET_LATE(128);

        private final int packets;

        Clue(int packets) {
            this.packets = packets;
        }
    }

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

    static boolean roundsAreCheap(int nodes) {
        return nodes <= FEW_NODES;
    }

    long waitNanos(int nodes) {
        return roundsAreCheap(nodes)
                ? SHORTEST_WAIT_NANOS
                : Math.clamp(4 * usualNanos, SHORTEST_WAIT_NANOS, LONGEST_WAIT_NANOS);
    }

    /**
     * Takes the tokens for sending that many interrupts to that many nodes, if there are enough. For one that is late,
     * a full bucket is.
     */
    boolean allowsRound(int nodes, int interrupts, Clue clue, long nowNanos) {
        if (roundsAreCheap(nodes)) {
            return true;
        }
        long owedNanos = Math.max(0, fullAtNanos - nowNanos);
        long costNanos = nodes * (1L + interrupts / COPIES_PER_PACKET) * NANOS_PER_PACKET;
        boolean fits = owedNanos + costNanos <= clue.packets * NANOS_PER_PACKET;
        if (!fits && (owedNanos > 0 || clue == Clue.NOT_YET_LATE)) {
            return false;
        }
        fullAtNanos = nowNanos + owedNanos + costNanos;
        return true;
    }
}
