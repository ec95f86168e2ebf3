package dev.weft.thread.state;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the threads that an undoing would strand. The runtime cannot wake one that waits on a private lock, so it must fail if it is
 * <em>misled</em>: if it may have read an undone field. It may read in one frame and wait in another, by a callback or with a lock
 * that it keeps between calls. So what it has read passes among its frames in one object. Under the lock.
 */
public final class UndoneReads {
    private UndoneReads() {}

    /** These fields are undone. Returns the frames that wait already. Any other that is misled fails if it begins to wait. */
    public static List<Frame> strandedBy(ResidentObject resident, ThreadSegment saver, long fields) {
        if (fields == 0) {
            return List.of();
        }
        List<Frame> frames = resident.frames.all();
        Set<ThreadSegment> misled = new HashSet<>(ResidentLocks.misleadPinners(resident, saver, fields));
        for (Frame frame : frames) {
            if (frame.segment != saver && (readBy(frame) & fields) != 0) {
                misled.add(frame.segment);
                if (resident.kept() != null && resident.holder == saver) {
                    noteIfUnderLock(frame, fields);
                }
            }
        }
        return frames.stream()
                .filter(frame -> misled.contains(frame.segment) && FrameLocks.mislead(frame))
                .toList();
    }

    /**
     * Nothing may save a transaction's writes, whereas a call that builds on any other hold's may save those. A call that the undoing has
     * failed for its changes can save no more anyway.
     */
    private static void noteIfUnderLock(Frame frame, long undone) {
        long read = frame.hasReadUnmarked ? undone : marksOf(frame) & undone;
        if (read != 0 && !frame.isDead() && frame.savesForItself() && FrameLocks.mayHoldPrivateLock(frame)) {
            FrameLocks.addUndoneUnderLock(frame, read);
        }
    }

    /** The fields that the frame and the callbacks which it has had may have read. */
    static long readBy(Frame frame) {
        return frame.hasReadUnmarked || frame.isExposed() ? Frame.ALL_FIELDS : marksOf(frame);
    }

    private static long marksOf(Frame frame) {
        return frame.read | frame.readOnly | frame.touched() | frame.locks().usedByCallbacks();
    }

    /** The frame has just been added to its object. */
    static void entering(Frame frame) {
        ResidentLocks locks = frame.resident.locks();
        if (locks.hasMisled()) {
            Frame caller = maybeCaller(frame);
            if (locks.isMisledPinner(frame.segment)
                    || (caller != null && caller.locks().isMisled())) {
                var _ = FrameLocks.mislead(frame);
            }
        }
    }

    /** The frame is about to be removed from its object. */
    static void leaving(Frame frame) {
        Frame caller = maybeCaller(frame);
        if (caller != null) {
            FrameLocks.addUsedByCallbacks(caller, readBy(frame));
            if (frame.locks().isMisled()) {
                var _ = FrameLocks.mislead(caller);
            }
        }
    }

    /** The thread's next frame in the same object. That is older, so there is none if this frame is the object's oldest. */
    private static @Nullable Frame maybeCaller(Frame frame) {
        Frame caller = frame.next == null ? null : frame.outer;
        while (caller != null && caller.resident != frame.resident) {
            caller = caller.outer;
        }
        return caller;
    }
}
