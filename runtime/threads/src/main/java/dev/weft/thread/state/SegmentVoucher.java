package dev.weft.thread.state;

import org.jspecify.annotations.Nullable;

/**
 * A <em>voucher</em> is an origin's promise about one of its threads: before a certain time, nobody gets the thread's error
 * unless all its segments know that it is dead. On the origin this is the latest promise made, and elsewhere the latest that the
 * segment has heard of. It travels with the head, and {@code Vouchers} renews it, or has a {@link Blanket} stand in for it.
 *
 * <p>Once it has <em>lapsed</em>, the caller may have its error and others may have acted on that. The segment then changes
 * nothing until it has a new voucher or knows that it is dead. This is a layer of every {@link ThreadSegment}.
 */
public abstract sealed class SegmentVoucher extends SegmentInterrupts permits SegmentLease {
    /** @param sinceNanos when this member learnt of it */
    private record Binding(long number, long sinceNanos) {}

    private @Nullable Binding binding;
    private long untilNanos;
    private long clusterTime;
    private boolean asked;
    private volatile boolean lapsed;

    /** An interrupt has been raised since it lapsed. */
    private volatile boolean interrupted;

    // ActiveSegments keeps these three. An active segment has neither of the last two.

    /** Its place in that list, or -1. */
    int activeSlot = -1;

    /** Its place among the watchful, or -1. */
    int watchfulSlot = -1;

    @Nullable
    Blanket blanket;

    SegmentVoucher(long now) {
        beginProgress(now);
        untilNanos = now;
    }

    /** Takes a promise, by this member's clock and as a cluster time, unless it has a later one. */
    public final void extendVoucher(long nanos, long asClusterTime) {
        if (nanos - untilNanos > 0) {
            untilNanos = nanos;
            clusterTime = asClusterTime;
        }
    }

    public final long voucherNanosLeft(long now) {
        return untilNanos - now;
    }

    /** As {@link #voucherNanosLeft}, but a blanket that covers the segment counts too. */
    public final long coveredNanosLeft(long now) {
        return blanket == null ? voucherNanosLeft(now) : Math.max(voucherNanosLeft(now), blanket.nanosLeft(now));
    }

    /** On the origin: the head is to leave with this cluster time. An error still waits for any longer promise. */
    public final void passOnOnly(long asClusterTime) {
        clusterTime = asClusterTime;
    }

    /**
     * While the thread is bound to a parallel stream's call, a number that is new each time that it is bound. Otherwise 0.
     * It travels with the head, since a promise from before that time may outlast the call; see {@link StreamStep}.
     */
    public final long binding() {
        return binding == null ? 0 : binding.number;
    }

    final void setBinding(long number, long now) {
        binding = number == 0 ? null : new Binding(number, now);
    }

    /** The head brings another {@link #binding} than it last had here. If it is bound, the earlier promises count no more. */
    public final void arrivesWithBinding(long number, long now) {
        setBinding(number, now);
        if (number != 0) {
            untilNanos = now;
            clusterTime = 0;
        }
    }

    /** If so, the answer to a question of that time may be a promise from before the thread was bound. */
    public final boolean wasBoundSince(long nanos) {
        return binding != null && binding.sinceNanos - nanos >= 0;
    }

    /** A cluster time. */
    public final long vouchedUntil() {
        return clusterTime;
    }

    public final @Nullable Blanket blanket() {
        return blanket;
    }

    /** Whether it is among the {@link ActiveSegments}. */
    public final boolean isActive() {
        return activeSlot >= 0;
    }

    /** Whether a question to the origin is open. */
    public final boolean isVoucherAsked() {
        return asked;
    }

    public final void setVoucherAsked(boolean open) {
        asked = open;
    }

    /** Needs no lock. */
    public final boolean hasVoucherLapsed() {
        return lapsed;
    }

    public final void setVoucherLapsed(boolean now) {
        interrupted = false;
        lapsed = now;
    }

    final void letInterruptPassPolls() {
        interrupted = lapsed;
    }

    /** An interrupt must not wait for the origin, so it lets the thread run up to its next change or step. Needs no lock. */
    public final boolean isHeldAtPolls() {
        return lapsed && !interrupted;
    }
}
