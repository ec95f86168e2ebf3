package dev.weft.thread.state;

import dev.weft.ThreadFailedError;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import java.util.Objects;

/**
 * The time limits on a thread: it is held back while its member's lease or its own {@linkplain SegmentVoucher voucher} has lapsed, and its waits for service
 * count towards its deadline. This is a layer of every {@link ThreadSegment}.
 */
public abstract sealed class SegmentLease extends SegmentVoucher permits SegmentHead {
    /** The thread is in {@link #holdAtPoll}. Own thread only. */
    private boolean atPoll;

    /** A step has been put off for want of a voucher. Any other wait goes on without a wake-up when that is renewed. */
    private boolean awaitsVoucher;

    SegmentLease(long nowNanos) {
        super(nowNanos);
    }

    private ThreadSegment segment() {
        return (ThreadSegment) this;
    }

    /** Needs no lock. */
    public final boolean hasLeaseLapsed() {
        return segment().local.hasLeaseLapsed();
    }

    /** A step: done while both the voucher and the lease let the thread run. */
    final boolean hasLeaseAndVoucher() {
        LocalMember local = segment().local;
        segment().upcalls.expireVouchers();
        if (segment().takeWasInLobby()) {
            segment().upcalls.leftLobby(segment());
        }
        if (segment().releasedMonitor() != null && segment().lifetime() == null) {
            boolean hadLapsed = hasVoucherLapsed();
            segment().upcalls.woke(segment());
            if (!hadLapsed && segment().isInterrupted()) {
                letInterruptPassPolls();
            }
        }
        if (needsVoucher()) {
            awaitsVoucher = true;
            return false;
        }
        if (local.membership.leasedAt(local.loop.heldNanos())) {
            return true;
        }
        if (segment().lifetime() != null && pendingCall() == null) {
            if (waitsForLease(local.loop.heldNanos()) * Limits.MILLI > Limits.FAULT_TIMEOUT_NANOS) {
                segment()
                        .kill(local.nameOf(local.self)
                                + " lost its lease: no majority of the controllers answered it in time");
            }
        }
        stall();
        return false;
    }

    /** The voucher has been renewed. Returns whether the thread must be woken. */
    public final boolean takeAwaitsVoucher() {
        boolean awaits = awaitsVoucher;
        awaitsVoucher = false;
        return awaits;
    }

    /** An interrupted thread may pass a poll, and take back the monitor that it has waited on. */
    private boolean needsVoucher() {
        return (atPoll || segment().releasedMonitor() != null) ? isHeldAtPolls() : hasVoucherLapsed();
    }

    /** Has the segment woken when this member's circumstances change. The wait counts towards the call's deadline. */
    public final void stall() {
        LocalMember local = segment().local;
        local.retryLater(this);
        stallAt(local.loop.nanoTime());
    }

    /** The segment waits for the shard. If that is out of service, the thread's origin is told, or the thread dies. */
    public final void waitsFor(int shard) {
        segment().upcalls.waitsFor(segment(), shard);
    }

    /**
     * Comes before a change. Waits while the voucher has lapsed, or another thread has frozen the object that this one runs
     * in. Returns whether it had to.
     */
    public final boolean keepOut() {
        if (hasVoucherLapsed() && !isDead() && snapshots() == 0) {
            hold();
            return true;
        }
        return awaitSaver();
    }

    /** Waits at a poll until the thread may run. There an interrupt ends the wait for a voucher. */
    public final void holdAtPoll() {
        atPoll = true;
        try {
            hold();
        } finally {
            atPoll = false;
        }
    }

    /** Waits until the thread may run. If it dies meanwhile, its next poll or call throws the error. */
    private void hold() {
        try {
            await(() -> true);
        } catch (ThreadFailedError _) {
            Objects.requireNonNull(segment().death).postponeError();
        }
    }
}
