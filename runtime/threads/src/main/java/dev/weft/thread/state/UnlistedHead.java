package dev.weft.thread.state;

import dev.weft.model.ThreadId;

/**
 * A head that has come to this member with a call, and that no segment stands for yet. To the protocols it is a message that is still on
 * its way: whatever asks for its thread's segment has it {@linkplain #list listed} first. Used under the loop lock.
 */
public abstract class UnlistedHead {
    public abstract ThreadId thread();

    public abstract long arrivedNanos();

    /** A cluster time; see {@link SegmentVoucher}. */
    public abstract long vouchedUntil();

    /** Whether it has done its work here, and leaves once its records are saved. */
    public abstract boolean awaitsSave();

    /** It arrives in its thread's segment, which is made if there is none. */
    protected abstract void list();
}
