package dev.weft.thread.state;

import org.jspecify.annotations.Nullable;

/**
 * The frames of a plain object that all wait without a stack, for a notification or for another object. Such a frame finds its body anew
 * when it is rewound. So an {@link Attempt}'s body can take the old one's place, if no frame has anything of that in hand. Under the lock.
 */
public final class WaitingFrames {
    /** Each attempt looks at all of them. */
    private static final int MOST = 16;

    private WaitingFrames() {}

    /** Whether such frames are the object's only users, and its monitor is free. */
    public static boolean areAlone(ResidentObject resident) {
        if (resident.holder != null || resident.frames.hasActive()) {
            return false;
        }
        int count = 0;
        for (Frame frame = resident.frames.first; frame != null; frame = frame.next) {
            if (++count > MOST || !canChangeBodies(frame, resident.body())) {
                return false;
            }
        }
        // A wait is a use of its own.
        return resident.users() == count + resident.waiterCount();
    }

    private static boolean canChangeBodies(Frame frame, @Nullable Object body) {
        ThreadSegment segment = frame.segment;
        if (segment.thread() != null
                || segment.isDead()
                || !frame.isUnwound()
                || !frame.isOrdinary()
                || frame.body != body) {
            return false;
        }
        for (SavedLocals locals = frame.savedLocals(); locals != null; locals = locals.next()) {
            if (!isApart(locals.object0()) || !isApart(locals.object1())) {
                return false;
            }
        }
        return true;
    }

    /** Any other value may be a part of the body, or lead to it, as a lambda or an inner object does. */
    private static boolean isApart(@Nullable Object value) {
        return value == null
                || value instanceof String
                || value instanceof Frame
                || value instanceof SavedLocals.WeaversOwn;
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
