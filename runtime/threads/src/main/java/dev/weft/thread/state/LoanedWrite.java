package dev.weft.thread.state;

import dev.weft.thread.base.Limits;
import java.util.LinkedHashSet;
import java.util.Set;

/** A write of a borrowed object, on its way to the shard's primary. It has no stamp until the primary has taken it. */
public class LoanedWrite {
    public final ResidentObject resident;

    /** 0 until then. */
    long stamp;

    private final long madeNanos;
    private final Set<ThreadSegment> waiters = new LinkedHashSet<>();

    public LoanedWrite(ResidentObject resident, long madeNanos) {
        this.resident = resident;
        this.madeNanos = madeNanos;
    }

    /** A step: done once the primary has taken the write. Fails the thread if that takes too long. */
    public final boolean isStamped(ThreadSegment segment) {
        if (stamp != 0) {
            return true;
        }
        long waited = segment.loop().nanoTime() - madeNanos;
        segment.waitsFor(resident.shard);
        if (waited > Limits.FAULT_TIMEOUT_NANOS) {
            segment.kill(resident.ref + " cannot be saved: too few of its copies take writes");
            segment.checkAlive();
        }
        segment.stall();
        waiters.add(segment);
        return false;
    }

    public final void stamped(long given) {
        stamp = given;
    }

    public final void wakeWaiters() {
        waiters.forEach(ThreadSegment::wake);
    }

    public long stamp() {
        return stamp;
    }
}
