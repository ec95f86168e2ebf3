package dev.weft.thread;

import java.util.LinkedHashSet;
import java.util.Set;

/** A write of a borrowed object, on its way to the shard's primary. It has no stamp until the primary has taken it. */
class LoanedWrite {
    final Cell cell;

    /** 0 until then. */
    long stamp;

    private final long madeNanos;
    private final Set<Strand> waiters = new LinkedHashSet<>();

    protected LoanedWrite(Cell cell, long madeNanos) {
        this.cell = cell;
        this.madeNanos = madeNanos;
    }

    /** A step: done once the primary has taken the write. Fails the thread if that takes too long. */
    final boolean isStamped(Strand strand) {
        if (stamp != 0) {
            return true;
        }
        long waited = strand.site.loop.nanoTime() - madeNanos;
        strand.waitsFor(cell.shard);
        if (waited > Limits.PATIENCE_NANOS) {
            strand.kill(cell.ref + " cannot be saved: too few of its copies take writes");
            strand.checkAlive();
        }
        strand.stall();
        waiters.add(strand);
        return false;
    }

    final void stamped(long given) {
        stamp = given;
    }

    final void wakeWaiters() {
        waiters.forEach(Strand::wake);
    }
}
