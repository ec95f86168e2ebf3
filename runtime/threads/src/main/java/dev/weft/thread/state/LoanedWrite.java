package dev.weft.thread.state;

import dev.weft.thread.base.Limits;
import dev.weft.thread.records.RecordSet;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A write of a borrowed object, on its way to the shard's primary. It has no stamp until the primary has taken it. */
public class LoanedWrite {
    public final ResidentObject resident;

    /** The record that the primary has made of it, with its open ancestors. Null until then. */
    private @Nullable RecordSet records;

    /** When it was made, or when this member was last seen to be too busy to take an answer in time. */
    private long sinceNanos;

    private final Set<ThreadSegment> waiters = new LinkedHashSet<>();

    public LoanedWrite(ResidentObject resident, long madeNanos) {
        this.resident = resident;
        sinceNanos = madeNanos;
    }

    /** A step: done once the primary has taken the write. Fails the thread if that takes too long. */
    public final boolean isStamped(ThreadSegment segment) {
        if (records != null) {
            return true;
        }
        long now = segment.loop().nanoTime();
        sinceNanos = segment.loop().isOverloaded() ? now : sinceNanos; // the origin still times the call
        long waited = now - sinceNanos;
        segment.waitsFor(resident.shard);
        if (waited > Limits.FAULT_TIMEOUT_NANOS) {
            segment.kill(resident.ref + " cannot be saved: too few of its copies take writes");
            segment.checkAlive();
        }
        segment.stall();
        waiters.add(segment);
        return false;
    }

    public final void stamped(RecordSet made) {
        records = made;
    }

    public final void wakeWaiters() {
        waiters.forEach(ThreadSegment::wake);
    }

    /** Only once it is stamped. */
    public final RecordSet records() {
        return Objects.requireNonNull(records);
    }
}
