package dev.weft.thread.call;

import dev.weft.inspect.MethodName;
import dev.weft.loop.Attention;
import dev.weft.model.Draft;
import dev.weft.model.Ref;
import dev.weft.thread.api.BriefCall;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.state.Attempt;
import org.jspecify.annotations.Nullable;

/**
 * A call that is served with no segment, resident object or monitor. {@link BriefVisits#maybeOpen} makes it, and then it is {@linkplain
 * #run run} and {@linkplain #close closed}. Until it is closed nothing has happened, so it may be given up at any point.
 */
public final class BriefVisit extends Attempt {
    public enum Ending {
        /** See {@link #reply}. */
        RETURNED,
        /** The frame has left with its last call; see {@link #target}, {@link #nextRequest} and {@link #rest}. */
        LEFT,
        /** Nothing has happened. The same request must run on a thread. */
        NEEDS_THREAD
    }

    private final BriefVisits visits;
    final BriefCall call;
    final int shard;

    /** The stamp of the shard's newest entry when the state was read. */
    final long readAt;

    /** The object's count of ended holds at that time. */
    final int holdsBefore;

    /** The thread's records. Once the visit has been kept, they include what it has seen and written here. */
    RecordSet deps;

    boolean hasWritten;

    BriefVisit(
            BriefVisits visits,
            BriefCall call,
            Ref ref,
            int shard,
            byte[] request,
            RecordSet deps,
            byte[] state,
            @Nullable Object body,
            boolean keepsBody,
            long readAt,
            int holdsBefore) {
        super(ref, request, state, body, keepsBody);
        this.visits = visits;
        this.call = call;
        this.shard = shard;
        this.deps = deps;
        this.readAt = readAt;
        this.holdsBefore = holdsBefore;
    }

    /**
     * Runs the application's code, without the lock, on a Java thread that has no segment. That thread must run no other visit once it
     * {@linkplain dev.weft.thread.jvm.ThreadLocals#areInUse has thread-locals}.
     *
     * @param mayLeave whether the thread would let a frame leave with its last call
     */
    public void run(boolean mayLeave) {
        allowLeaving(mayLeave);
        try {
            call.run(this);
        } catch (Throwable _) {
            var _ = giveUp(); // if it was the method's own exception, the call on a thread throws it again
        }
    }

    /** Under the lock, and in place of {@link #run} or after it has returned. Once is enough, and {@link #drop} makes it a must. */
    public Ending close() {
        if (isDropped()) {
            Attention.lower();
            return Ending.NEEDS_THREAD;
        }
        return !visits.keep(this) ? Ending.NEEDS_THREAD : hasLeft() ? Ending.LEFT : Ending.RETURNED;
    }

    /** Under the lock, on any thread, before {@link #close}. The code stops at its next poll, and the visit will need a thread. */
    public void drop() {
        if (!isDropped()) {
            markDropped();
            Attention.raise();
        }
    }

    public MethodName method() {
        return call.method;
    }

    public RecordSet deps() {
        return deps;
    }

    /** Whether it has made a record, in the object's shard. */
    public boolean hasWritten() {
        return hasWritten;
    }

    @Override
    protected void awaitSaves() {
        visits.awaitSaves(this);
    }

    @Override
    protected @Nullable Draft maybeDraft() {
        return call.maybeDraft(this, visits.encoding());
    }

    @Override
    protected boolean hasUsedItsSlice() {
        return visits.loop().sliceUsed();
    }
}
