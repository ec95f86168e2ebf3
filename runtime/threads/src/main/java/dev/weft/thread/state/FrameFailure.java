package dev.weft.thread.state;

import dev.weft.thread.change.LaterChanges;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a call that has failed, or may have, while it is still in its object.
 *
 * <p>This is a {@link LazyPart}. Whoever learns of the failure makes it under the loop lock, while the frame's own thread may
 * run on. That thread reads the volatile flags without the lock, around each change that it makes.
 */
public final class FrameFailure {
    /** Stands in for a missing part. Nothing writes to it. */
    static final FrameFailure NONE = new FrameFailure();

    private static final AtomicReferenceFieldUpdater<Frame, @Nullable FrameFailure> PART =
            AtomicReferenceFieldUpdater.newUpdater(Frame.class, FrameFailure.class, "failure");

    /** The caller may have the call's error: its thread is dead, or its origin no longer vouches for it. */
    private volatile boolean suspected;

    /** The call's thread was dead when the call left its object. */
    private volatile boolean leftDead;

    /** The call had nothing unsaved when its thread died, and the barrier has seen no change since. */
    private volatile boolean diedClean;

    /** Its thread had entered the object's monitor when it died. Its handlers take that for held, even if it is lost. */
    private volatile boolean diedInBlock;

    /** A handler of the dead thread was skipped or broken off. Own thread only. */
    private boolean cutShort;

    /** What to give {@link LaterChanges#since}. Under the lock. */
    private long number;

    private FrameFailure() {}

    private static FrameFailure inflate(Frame frame) {
        return LazyPart.of(frame, PART, FrameFailure::new);
    }

    /** The caller may have the call's error from now on. Returns what to give {@link LaterChanges#since}. Under the lock. */
    public static long suspect(Frame frame) {
        LaterChanges changes = Objects.requireNonNullElseGet(frame.resident.laterChanges, LaterChanges::new);
        frame.resident.laterChanges = changes;
        inflate(frame).suspected = true;
        inflate(frame).number = changes.addFailure(!frame.isPaused() && frame.savesForItself());
        return frame.failure().number;
    }

    /** The suspected call has left its object, or has turned out to be alive. Under the lock. */
    public static void endSuspicion(Frame frame) {
        inflate(frame).leftDead = frame.isDead();
        inflate(frame).suspected = false;
        if (!isOutlivedByTasks(frame)
                && Objects.requireNonNull(frame.resident.laterChanges).removeFailure()) {
            frame.resident.laterChanges = null;
        }
    }

    /** Whether the call has failed and left, and tasks of its may yet run. Nothing says when the last has, so the object goes on noting changes. */
    public static boolean isOutlivedByTasks(Frame call) {
        return call.failure().leftDead && call.tasks().gaveTasks();
    }

    public long number() {
        return number;
    }

    /** Woven code asks this after its stores, so it reads no more than one field of a healthy call. */
    static boolean isSuspected(Frame frame) {
        FrameFailure part = frame.failure;
        return part != null && part.suspected;
    }

    /** Whether nothing is left of a suspicion, as after a voucher that came late. The frame may then unwind and move as any other. */
    static boolean isAcquitted(Frame frame) {
        return !mayHaveFailed(frame) && !frame.isDead() && !frame.failure().cutShort;
    }

    /** Whether the caller may have the call's error. Unlike a suspicion, this outlasts a dead call. Needs no lock. */
    public static boolean mayHaveFailed(Frame call) {
        return isSuspected(call) || call.failure().leftDead;
    }

    public boolean hasLeftDead() {
        return leftDead;
    }

    /** Whether the frame runs on though its caller may have the error: it is dead, or a step or task of a suspected call. */
    public static boolean runsLate(Frame frame) {
        return frame.isDead() || (isSuspected(frame) && FrameTasks.originOf(frame) != frame);
    }

    /** Under the lock: the frame's thread has just died, and is armed in the write barrier. */
    public static void died(Frame frame) {
        ThreadSegment segment = frame.segment;
        inflate(frame).diedInBlock = segment.callChain().holder(segment.monitorName(frame.resident)) != 0;
        inflate(frame).diedClean =
                frame.isPaused() && !frame.saves().isUnsaved() && (segment.frame != frame || segment.isBlocked());
    }

    boolean diedInBlock() {
        return diedInBlock;
    }

    /** The call is about to change something. */
    void changing() {
        if (diedClean) {
            diedClean = false;
        }
    }

    /** For a dead frame: the fields in which it may leave a change that nobody has saved. */
    public static long leftUnsaved(Frame frame) {
        if (frame.onlyReads()) {
            return 0;
        }
        return (frame.failure().diedClean ? frame.fresh() | frame.saves().owed() : frame.touched())
                | frame.saves().saving();
    }

    public static void markCutShort(Frame frame) {
        inflate(frame).cutShort = true;
    }

    public boolean wasCutShort() {
        return cutShort;
    }

    // The living calls beside a failed one

    /** Whether a failed call may be running in the frame's object. A frame that only reads should not count as a writer then. */
    public static boolean isBesideFailedCall(Frame frame) {
        LaterChanges changes = laterChanges(frame);
        return changes != null && changes.anyWasRunning();
    }

    /** Comes before the frame's marks are cleared, or it drops out of {@link FrameSet#unsettled}. Needs no lock. */
    static void noteChanges(Frame frame) {
        LaterChanges changes = laterChanges(frame);
        if (changes != null
                && !frame.isDead()
                && !(isSuspected(frame) && FrameTasks.originOf(frame).isDead())) {
            try (var _ = frame.segment.loop().lock()) {
                changes.add(frame.mayHaveChanged());
            }
        }
    }

    private static @Nullable LaterChanges laterChanges(Frame frame) {
        return frame.resident == null ? null : frame.resident.laterChanges;
    }
}
