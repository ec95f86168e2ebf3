package dev.weft.thread.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The frames of all threads in one object. It also knows the few that may have unsaved changes, and the threads that
 * may be running, so that a save need not look at the others. Guarded by the loop lock.
 */
public final class FrameSet {
    private static final VarHandle STIRS = OwnFields.handle(MethodHandles.lookup(), "stirs", int.class);

    /** With more active threads than this, those that are parked are {@linkplain #setAside set aside} at each save. */
    private static final int CROWD = 256;

    /** The newest frame. The others follow through {@link Frame#next}. */
    @Nullable
    Frame first;

    /**
     * A segment that may be running code in the object, or has stopped there with changes. The others follow through
     * {@link ThreadSegment#nextActive}. Invariant: no segment is among them merely because it waits, for a monitor, a
     * carrier or anything else. So the cost of a save or a hand-over never grows with a queue.
     */
    @Nullable
    ThreadSegment active;

    /** How many segments are active in the object but {@linkplain #suspend left out} of that list. */
    private int suspended;

    /** How many are in that list. */
    private int activeCount;

    private int departures;

    /** See {@link ResidentObject#stirs}. */
    private int stirs;

    /** Null until a frame is {@link #list listed}. */
    private @Nullable LinkedHashSet<Frame> listed;

    /** How many frames are {@linkplain FrameSaves#watch watched}. */
    int watched;

    /** How many are {@linkplain FrameSaves#setUnsaved unsaved}. */
    int unsavedFrames;

    /** How many have paused in the middle of an update of a container. */
    int pausedInUpdates;

    /** The save under way has the changes of some frames; see {@link #cover}. */
    boolean covering;

    /** Whether a task has ever {@linkplain FrameTasks#publish published} a change, or a call has signalled. It is set without the lock. */
    private volatile boolean anyPublished;

    void markPublished() {
        if (!anyPublished) {
            anyPublished = true;
        }
    }

    public boolean anyPublished() {
        return anyPublished;
    }

    /** How many saves have been made. Each may have moved a part that a frame holds. Only the saver writes it. */
    int saves;

    public void countSave() {
        saves++;
    }

    void add(Frame frame) {
        frame.next = first;
        if (first != null) {
            first.previous = frame;
        }
        first = frame;
    }

    /** Changes whenever a frame leaves. It may be read without the lock, and is then at worst too old. */
    public int departures() {
        return departures;
    }

    void remove(Frame frame) {
        departures++;
        FrameSaves.setUnsaved(frame, false);
        if (frame.saves().isListed() && listed != null) {
            FrameSaves.setListed(frame, false);
            listed.remove(frame);
        }
        if (frame.previous == null) {
            first = frame.next;
        } else {
            frame.previous.next = frame.next;
        }
        if (frame.next != null) {
            frame.next.previous = frame.previous;
        }
        frame.previous = null;
        frame.next = null;
    }

    void activate(ThreadSegment segment) {
        segment.nextActive = active;
        if (active != null) {
            active.previousActive = segment;
        }
        active = segment;
        activeCount++;
    }

    /**
     * The active segment has left its carrier with nothing to save, and can change nothing until it is
     * {@link #resume}d.
     */
    void suspend(ThreadSegment segment) {
        stir();
        deactivate(segment);
        segment.suspended = true;
        suspended++;
    }

    void resume(ThreadSegment segment) {
        deactivate(segment);
        activate(segment);
        FrameSaves.watchAgain(Objects.requireNonNull(segment.frame));
    }

    boolean hasActive() {
        return active != null || suspended > 0;
    }

    /** Whoever sees the new count sees all that the calling thread has changed. */
    void stir() {
        STIRS.setRelease(this, stirs + 1);
    }

    int stirs() {
        return (int) STIRS.getAcquire(this);
    }

    void deactivate(ThreadSegment segment) {
        if (segment.suspended) {
            segment.suspended = false;
            suspended--;
            return;
        }
        activeCount--;
        if (segment.previousActive == null) {
            active = segment.nextActive;
        } else {
            segment.previousActive.nextActive = segment.nextActive;
        }
        if (segment.nextActive != null) {
            segment.nextActive.previousActive = segment.previousActive;
        }
        segment.previousActive = null;
        segment.nextActive = null;
    }

    /** Whoever makes a frame {@link Frame#isUnsettled} lists it. */
    void list(Frame frame) {
        if (!frame.saves().isListed()) {
            FrameSaves.setListed(frame, true);
            if (listed == null) {
                listed = new LinkedHashSet<>(2);
            }
            listed.add(frame);
        }
    }

    /**
     * The frames that a save or a new holder must look at. Those are the listed ones, and those that may be
     * running. All others have paused with nothing unsaved, and a hot object has thousands of them.
     */
    public List<Frame> unsettled() {
        List<Frame> some = new ArrayList<>();
        for (var each = listed == null ? null : listed.iterator(); each != null && each.hasNext(); ) {
            Frame frame = each.next();
            if (frame.isUnsettled()) {
                some.add(frame);
            } else {
                FrameSaves.setListed(frame, false);
                each.remove();
            }
        }
        for (ThreadSegment segment = active; segment != null; segment = segment.nextActive) {
            if (segment.frame != null && !segment.frame.saves().isListed()) {
                some.add(segment.frame);
            }
        }
        return some;
    }

    boolean anyBeside(ThreadSegment segment) {
        Frame frame = first;
        while (frame != null && frame.segment == segment) {
            frame = frame.next;
        }
        return frame != null;
    }

    /** A copy. */
    public List<Frame> all() {
        List<Frame> all = new ArrayList<>();
        for (Frame frame = first; frame != null; frame = frame.next) {
            all.add(frame);
        }
        return all;
    }

    public boolean contains(Frame frame) {
        return first == frame || frame.previous != null;
    }

    /** The snapshot has all that these frames have changed. They answer for it until it is written. */
    public void cover(List<Frame> frames) {
        covering = true;
        for (Frame frame : frames) {
            // A frame that has left had nothing unsaved.
            if (contains(frame)) {
                FrameSaves.cover(frame);
            }
        }
    }

    public boolean isCrowded() {
        return activeCount > CROWD;
    }

    /**
     * Follows {@link #cover} of a whole save, while the object is frozen. Later saves pass over each parked call until it runs
     * again, or N calls would cost N squared. Until then it is not watched.
     */
    public void setAside(List<Frame> covered) {
        for (Frame frame : covered) {
            ThreadSegment segment = frame.segment;
            if (segment.isOffItsCarrier()
                    && segment.frame == frame
                    && segment.activeIn() == frame.resident
                    && segment != frame.resident.saver
                    && frame.tasks().group() == null
                    && frame.updates().innermost() == null
                    && !frame.tasks().isVisiting()
                    && !frame.isInHold()) {
                FrameSaves.unwatch(frame);
                FrameFailure.noteChanges(frame);
                FrameSaves.setUnsaved(frame, false);
                suspend(segment);
            }
        }
    }

    /** The save that {@link #cover} began is over. Unless it was written, the frames owe their changes again. */
    public void uncover(boolean written) {
        covering = false;
        for (Frame frame : unsettled()) {
            FrameSaves.uncover(frame, written);
        }
    }

    public boolean anyWatchedOrUnsaved() {
        return watched > 0 || unsavedFrames > 0;
    }

    public boolean areAllOf(ThreadSegment segment) {
        for (Frame frame = first; frame != null; frame = frame.next) {
            if (frame.segment != segment) {
                return false;
            }
        }
        return true;
    }

    /** The fields that living threads may have changed. */
    public long marksOfLiving() {
        long marks = 0;
        for (Frame frame = first; frame != null; frame = frame.next) {
            marks |= frame.segment.death == null ? frame.touched() : 0;
        }
        return marks;
    }

    // What other packages may read. The fields' comments say what each means.

    public @Nullable Frame first() {
        return first;
    }

    public @Nullable ThreadSegment active() {
        return active;
    }

    public int unsavedFrames() {
        return unsavedFrames;
    }

    public int pausedInUpdates() {
        return pausedInUpdates;
    }

    public boolean isCovering() {
        return covering;
    }
}
