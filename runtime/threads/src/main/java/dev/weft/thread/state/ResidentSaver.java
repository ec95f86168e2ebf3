package dev.weft.thread.state;

import dev.weft.thread.jvm.WriteBarrier;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The thread that is turning an object's state into bytes or back, and how far it has stopped the others. This is a layer of every
 * {@link ResidentObject}. Only {@link Snapshots} writes it.
 */
public abstract sealed class ResidentSaver extends ResidentRecords permits ResidentObject {
    private static final VarHandle FROZEN_BY =
            OwnFields.handle(MethodHandles.lookup(), "frozenBy", ThreadSegment.class);

    /** There is one at a time. Written under the loop lock. */
    @Nullable
    ThreadSegment saver;

    /** Whether the saver's thread was inside a load when it began. */
    boolean saverWasLoading;

    /** Whether the saver has encoded the whole of the live state. */
    boolean savesWhole;

    /** While set, no other thread runs in the object. Those threads read it without the lock. */
    volatile @Nullable ThreadSegment frozenBy;

    /** While set, a thread that is in a static initialiser runs on. The saver has not begun to look. */
    volatile boolean sparesInitialisers;

    /** The threads that the saver has armed in the {@link WriteBarrier}. Only the saver uses it. */
    @Nullable
    List<Thread> stopping;

    ResidentSaver(byte @Nullable [] state) {
        super(state);
    }

    private ResidentObject resident() {
        return (ResidentObject) this;
    }

    /** It has no fence; see {@link SegmentActivity}. */
    final void setFrozenBy(@Nullable ThreadSegment freezer) {
        FROZEN_BY.setRelease(this, freezer);
    }

    public final @Nullable ThreadSegment saver() {
        return saver;
    }

    /** False while the object is under construction or deleted, and for a thread that was called back from its own save or load. */
    public final boolean maySave(ThreadSegment segment) {
        ThreadSegment busy = saver;
        if (!hasState() && busy != null && busy != segment) {
            // A constructor's task may be just too late for the constructor's save.
            segment.await(() -> saver == null || resident().sleep(segment));
        }
        return hasState()
                && body() != null
                && busy != segment
                && making() != Making.CONSTRUCTING
                && making() != Making.LOADING;
    }

    public final boolean maySave(Frame frame) {
        return frame.body == body() && maySave(frame.segment);
    }
}
