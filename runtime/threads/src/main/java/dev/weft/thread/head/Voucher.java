package dev.weft.thread.head;

/**
 * An origin's promise about one of its threads: before a certain time, nobody gets the thread's error unless all its segments
 * know that it is dead. On the origin this is the latest promise made, and elsewhere the latest that the segment has heard
 * of. It travels with the head, and {@code Vouchers} renews it.
 *
 * <p>Once it has <em>lapsed</em>, the caller may have its error and others may have acted on that. The segment then changes
 * nothing until it has a new voucher or knows that it is dead. Guarded by the loop lock.
 */
public final class Voucher {
    private long untilNanos;
    private long clusterTime;
    private boolean asked;
    private volatile boolean lapsed;

    /** An interrupt has been raised since it lapsed. */
    private volatile boolean interrupted;

    public Voucher(long now) {
        untilNanos = now;
    }

    /** Takes a promise, by this member's clock and as a cluster time, unless it has a later one. */
    public void extend(long nanos, long asClusterTime) {
        if (nanos - untilNanos > 0) {
            untilNanos = nanos;
            clusterTime = asClusterTime;
        }
    }

    public long nanosLeft(long now) {
        return untilNanos - now;
    }

    public long clusterTime() {
        return clusterTime;
    }

    /** Whether a question to the origin is open. */
    public boolean isAsked() {
        return asked;
    }

    public void setAsked(boolean open) {
        asked = open;
    }

    /** Needs no lock. */
    public boolean hasLapsed() {
        return lapsed;
    }

    public void setLapsed(boolean now) {
        interrupted = false;
        lapsed = now;
    }

    public void interruptRaised() {
        interrupted = lapsed;
    }

    /** An interrupt must not wait for the origin, so it lets the thread run up to its next change or step. Needs no lock. */
    public boolean holdsAtPolls() {
        return lapsed && !interrupted;
    }
}
