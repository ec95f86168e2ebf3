package dev.weft.link;

/**
 * Decides what to do about a peer that has been probed and says nothing: probe again, then try another connection, then
 * complain. Time is what the ticks add up to, so a pause of this process is not the peer's silence.
 *
 * <p>While the peer's host takes bytes or accepts connections, the link works and the peer is only busy. More connections would give
 * it more to do, and a process that has stopped is found by its lease. Only something in between that takes bytes and passes none on
 * looks the same, so that is suspected once any member with a lease would have spoken.
 */
final class Silence {
    private static final long MILLI = 1_000_000;
    private static final long REPEAT_NANOS = 250 * MILLI;

    /** A host that has the last probe needs another only to show that the link still works. */
    private static final long REPEAT_TAKEN_NANOS = 1_000 * MILLI;

    /** By then TCP is backing off, and a new connection would get through sooner. */
    private static final long REPLACE_NANOS = 750 * MILLI;

    /** A new connection repeats its own attempts, which starting again would not help. */
    private static final long REPLACE_UNOPENED_NANOS = 3_000 * MILLI;

    /** Among thousands of links some are always in a short outage, and a complaint costs one end its life. */
    private static final long COMPLAIN_NANOS = 3_000 * MILLI;

    /** The same two for a link whose bytes are taken. The first is longer than a lease, and than a handshake may last. */
    private static final long REPLACE_SWALLOWED_NANOS = 6_000 * MILLI;

    private static final long COMPLAIN_SWALLOWED_NANOS = 15_000 * MILLI;

    /** A dial that has waited for its turn gets this long to show that the link works. */
    private static final long DIAL_NANOS = 1_000 * MILLI;

    /** Since the first probe. */
    private long nanos;

    /** When the peer's host last showed that the link works, or 0. */
    private long takenAt;

    /** Since when both members should have spoken: a member without a lease does not. */
    private long leasedAt;

    private long probedAt;
    private long connectedAt;
    private long complainAt;

    void advance(long stepNanos) {
        nanos += stepNanos;
    }

    void taken() {
        takenAt = nanos;
    }

    void connectionChanged() {
        connectedAt = nanos;
    }

    /** This member is then the likelier one to be cut off, or else the peer has no lease either. */
    void lacksLease() {
        leasedAt = nanos;
        complainAt = nanos + COMPLAIN_NANOS;
    }

    /** No new connection has been tried yet. */
    void awaitsDial() {
        complainAt = Math.max(complainAt, nanos + DIAL_NANOS);
    }

    boolean takeProbe() {
        if (nanos < probedAt + (takenAt > probedAt ? REPEAT_TAKEN_NANOS : REPEAT_NANOS)) {
            return false;
        }
        probedAt = nanos;
        return true;
    }

    boolean wantsNewConnection(boolean isOpen) {
        return nanos >= Math.max(connectedAt, takenAt) + (isOpen ? REPLACE_NANOS : REPLACE_UNOPENED_NANOS)
                || nanos >= Math.max(connectedAt, leasedAt) + REPLACE_SWALLOWED_NANOS;
    }

    boolean takeComplaint() {
        if (nanos < complainAt || nanos < Math.min(takenAt + COMPLAIN_NANOS, leasedAt + COMPLAIN_SWALLOWED_NANOS)) {
            return false;
        }
        complainAt = nanos + REPEAT_NANOS;
        return true;
    }
}
