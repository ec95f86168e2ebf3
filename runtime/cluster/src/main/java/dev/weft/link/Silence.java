package dev.weft.link;

/**
 * Decides what to do about a peer that has been probed and says nothing: probe again, then try another connection, then
 * complain. Time is what the ticks add up to, so a pause of this process is not the peer's silence.
 */
final class Silence {
    private static final long MILLI = 1_000_000;
    private static final long REPEAT_NANOS = 250 * MILLI;

    /** By then TCP is backing off, and a new connection would get through sooner. */
    private static final long REPLACE_NANOS = 750 * MILLI;

    /** A new connection may be in a slow handshake, which starting again would not help. */
    private static final long REPLACE_UNPROVEN_NANOS = 3_000 * MILLI;

    /** Among thousands of links some are always in a short outage, and a complaint costs one end its life. */
    private static final long COMPLAIN_NANOS = 3_000 * MILLI;

    /**
     * A host that accepts a connection has a working link, so its process is only slow, as one is that makes
     * hundreds of handshakes with cold code. If it has stopped altogether, the controllers will notice first.
     */
    private static final long REACHED_ALLOWANCE_NANOS = 4_750 * MILLI;

    /** Since the first probe. */
    private long nanos;

    private long allowanceNanos;
    private long probedAt;
    private long connectedAt;
    private long complainAt;

    void advance(long stepNanos) {
        nanos += stepNanos;
    }

    void reached() {
        allowanceNanos = REACHED_ALLOWANCE_NANOS;
    }

    void connectionChanged() {
        connectedAt = nanos;
    }

    boolean takeProbe() {
        if (nanos < probedAt + REPEAT_NANOS) {
            return false;
        }
        probedAt = nanos;
        return true;
    }

    boolean wantsNewConnection(boolean proven) {
        return nanos >= connectedAt + allowanceNanos + (proven ? REPLACE_NANOS : REPLACE_UNPROVEN_NANOS);
    }

    void putOffComplaint() {
        complainAt = nanos + COMPLAIN_NANOS;
    }

    boolean takeComplaint() {
        if (nanos < Math.max(COMPLAIN_NANOS + allowanceNanos, complainAt)) {
            return false;
        }
        complainAt = nanos + REPEAT_NANOS;
        return true;
    }
}
