package dev.weft.thread.state;

import org.jspecify.annotations.Nullable;

/**
 * Whether a thread is in the middle of loading, encoding or restoring an object's state. The application's code can run meanwhile, such
 * as a key's {@code hashCode}, and its calls are then treated with more care. This is a layer of every {@link ThreadSegment}.
 */
public abstract sealed class SegmentLoading extends SegmentMonitors permits SegmentActivity {
    private @Nullable ResidentObject loadingHere;
    private @Nullable Object bodyAhead;
    private boolean insideLoad;
    private int snapshots;

    /** For the segment's own thread, at the start and the end of a load. Needs no lock. */
    public final void setLoading(@Nullable ResidentObject here, boolean anywhere) {
        loadingHere = here;
        insideLoad = anywhere;
    }

    public final void setBodyAhead(@Nullable Object body) {
        bodyAhead = body;
    }

    /** The body that the thread is loading before it enters, which is not yet its object's. For the segment's own thread. */
    public final @Nullable Object bodyAhead() {
        return bodyAhead;
    }

    final void setInsideLoad(boolean anywhere) {
        insideLoad = anywhere;
    }

    final void countSnapshots(int change) {
        snapshots += change;
    }

    /** The object whose state the segment is loading here, if any. */
    public final @Nullable ResidentObject loadingHere() {
        return loadingHere;
    }

    /** Whether the head is inside the loading of some object, on any member. It travels with the head. */
    public final boolean isInsideLoad() {
        return insideLoad;
    }

    /** How many encodings and restorings of state the thread is inside. Only its own thread changes that. */
    public final int snapshots() {
        return snapshots;
    }
}
