package dev.weft.thread.state;

import org.jspecify.annotations.Nullable;

/**
 * The frames of a plain object that all wait without a stack, for its monitor or for another object. Such a frame finds its body anew
 * when it is rewound. So an {@link Attempt}'s body can take the old one's place, if no frame has anything of that in hand. Under the lock.
 */
public final class WaitingFrames {
    /** Each attempt looks at all of them. */
    private static final int MOST = 16;

    private WaitingFrames() {}

    /** The part of {@link #areAlone} that needs no look at the frames. */
    public static boolean mayBeAlone(ResidentObject resident, @Nullable ThreadSegment own) {
        return (resident.holder == null || (resident.holder == own && resident.sharedHold() == null))
                && !resident.frames.hasActive()
                && resident.users() <= 2 * MOST;
    }

    /** Whether such frames are the object's only users, and its monitor is free or that segment's. */
    public static boolean areAlone(ResidentObject resident, @Nullable ThreadSegment own) {
        if (!mayBeAlone(resident, own)) {
            return false;
        }
        // A hold is a use of its own, and so is a wait.
        int uses = resident.holder == null ? 0 : 1;
        for (Frame frame = resident.frames.first; frame != null; frame = frame.next) {
            if (!canChangeBodies(frame, resident.body())) {
                return false;
            }
            uses += frame.segment.releasedMonitor() == resident && frame.segment.frame == frame ? 2 : 1;
        }
        return resident.users() == uses;
    }

    private static boolean canChangeBodies(Frame frame, @Nullable Object body) {
        ThreadSegment segment = frame.segment;
        return segment.thread() == null
                && !segment.isDead()
                && frame.isUnwound()
                && frame.isOrdinary()
                && frame.body == body
                && frame.isApart();
    }

    /** For an object that is idle, or whose frames {@link #areAlone}. */
    public static void giveBody(ResidentObject resident, Object body) {
        var _ = resident.takeBody();
        resident.setBody(body);
        resident.frames.countSave();
        for (Frame frame = resident.frames.first; frame != null; frame = frame.next) {
            frame.body = body;
        }
    }
}
