package dev.weft.thread.state;

import dev.weft.thread.jvm.ClassInits;
import java.util.Objects;

/**
 * Tracks the object in which a segment may be running code, so that a saver knows whom to stop, and keeps the segment
 * out while that object is frozen. {@link Snapshots} is the saver's side. The state lies in four fields of the segment.
 *
 * <pre>
 * activeIn  suspended
 * null      no         Inactive: it has no frame here, waits in the runtime, or saves another object. Savers ignore it.
 * object    no         Active: it is in that object's list, {@link FrameSet#active}, and a saver waits for it to stop.
 * object    yes        Suspended: it left its carrier with nothing to save. It is in no list, and cannot run.
 *
 * inactive  -> active       {@link #update}, after each step and each change of the innermost frame
 * active    -> inactive     the same
 * active    -> suspended    {@link #unmounted}, {@link FrameSet#setAside}
 * suspended -> active       {@link #tryMount}, unless the object is frozen
 * </pre>
 *
 * <p>Those two change under the lock, and {@code activeIn} is null or the object of the innermost frame. The other two are
 * written without the lock, by whoever runs the segment, and tell a saver that an active segment has stopped:
 *
 * <ul>
 *   <li>{@code mounted}: its virtual thread is on a carrier. It is not set for one
 *       of the application's own threads, which a saver must take to be running.
 *   <li>{@code keptOut}: its thread waits in {@link #keepOut}.
 * </ul>
 *
 * <p>The segment publishes that it runs and then reads {@code frozenBy}. A saver publishes {@code frozenBy} and then reads
 * those flags. All are volatile, so one of the two sees the other.
 */
final class Activity {
    private Activity() {}

    /** Under the lock. */
    static void update(ThreadSegment segment) {
        ResidentObject before = segment.activeIn;
        Frame frame = segment.frame;
        ResidentObject now = segment.isBlocked() || frame == null || frame.savesElsewhere > 0 ? null : frame.resident;
        if (before != now) {
            if (before != null) {
                before.deactivate(segment);
            }
            if (now != null) {
                now.activate(segment);
            }
            segment.activeIn = now;
        }
    }

    static boolean mustKeepOut(ThreadSegment segment) {
        ResidentObject resident = segment.activeIn;
        if (resident == null) {
            return false;
        }
        ThreadSegment freezer = resident.frozenBy;
        return freezer != null
                && freezer != segment
                && !(resident.sparesInitialisers && ClassInits.isRunning(Objects.requireNonNull(segment.thread)));
    }

    static boolean keepOut(ThreadSegment segment) {
        boolean waited = false;
        // It looks again after clearing the flag: a saver that has seen the flag must not find the thread running on.
        while (mustKeepOut(segment)) {
            segment.keptOut = true;
            do {
                Thread.yield();
            } while (mustKeepOut(segment));
            segment.keptOut = false;
            waited = true;
        }
        return waited;
    }

    static boolean isOffItsCarrier(ThreadSegment segment) {
        return !segment.mounted && !segment.suspended && (segment.lifetime == null || !segment.lifetime.ordinary);
    }

    static boolean tryMount(ThreadSegment segment) {
        if (segment.suspended && mustKeepOut(segment)) {
            return false;
        }
        segment.mounted = true;
        // A saver suspends a segment only under the lock, and only while the object is frozen.
        boolean frozen = mustKeepOut(segment);
        if (!frozen && segment.suspended) {
            try (var _ = segment.loop().lock()) {
                Objects.requireNonNull(segment.activeIn).frames.resume(segment);
            }
        }
        if (frozen || mustKeepOut(segment)) {
            unmounted(segment);
            return false;
        }
        return true;
    }

    static void unmounted(ThreadSegment segment) {
        segment.mounted = false;
        ResidentObject resident = segment.activeIn;
        if (resident != null) {
            try (var _ = segment.loop().lock()) {
                if (resident.saver != segment
                        && Objects.requireNonNull(segment.frame).hasNothingToSave()) {
                    resident.frames.suspend(segment);
                }
            }
        }
    }
}
