package dev.weft.thread.move;

import dev.weft.thread.call.MovedFrames;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameLocks;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What keeps a borrowed object from going home just now. Most pass within microseconds.
 *
 * @param thread null if no one thread is known to be the cause
 * @param why a clause about that thread
 */
public record Obstacle(@Nullable ThreadSegment thread, String why) {
    private static final Obstacle IN_USE =
            new Obstacle(null, "the object has a save, a transaction, a task, a private lock or a wait from elsewhere");

    /** Null if all that is in the object is frames that may be packed. The oldest frame is named first, since it is likeliest to stay. Under the lock. */
    static @Nullable Obstacle maybeIn(ResidentObject resident) {
        Obstacle found = maybeBesideHold(resident);
        ThreadSegment holder = resident.holder();
        return found != null || holder == null ? found : new Obstacle(holder, "it holds the monitor");
    }

    /** Each frame that keeps the object here. */
    static List<Obstacle> ofFramesIn(ResidentObject resident) {
        List<Obstacle> found = new ArrayList<>();
        for (Frame frame : resident.frames.all()) {
            String why = maybeWhy(frame);
            if (why != null) {
                found.add(new Obstacle(frame.segment, why));
            }
        }
        return found;
    }

    /** As {@link #maybeIn}, if the hold is to move too. */
    static @Nullable Obstacle maybeBesideHold(ResidentObject resident) {
        Obstacle oldest = null;
        int uses = 0;
        boolean holderHasFrame = false;
        for (Frame frame : resident.frames.all()) {
            holderHasFrame |= frame.segment == resident.holder();
            String why = maybeWhy(frame);
            oldest = why == null ? oldest : new Obstacle(frame.segment, why);
            uses += waits(frame) ? 2 : 1; // a wait is an operation too
        }
        if (oldest != null) {
            return oldest;
        }
        ThreadSegment holder = resident.holder();
        if (holder != null) {
            Obstacle ofHold = maybeOfHold(resident, holder, holderHasFrame);
            if (ofHold != null) {
                return ofHold;
            }
            uses += 1 + resident.queueLength();
        }
        boolean isQuiet =
                resident.users() == uses && resident.hasOnlyItsHold() && resident.body() != null && resident.hasState();
        return isQuiet ? null : IN_USE;
    }

    private static @Nullable Obstacle maybeOfHold(ResidentObject resident, ThreadSegment holder, boolean hasFrame) {
        if (holder.isDead()) {
            return new Obstacle(holder, "it has failed, and has yet to stop");
        }
        // Otherwise it may be on its way to take the hold up, or to end it.
        if (holder.hasHead() && holder.awaitedMonitor() == null) {
            return new Obstacle(holder, "it holds the monitor, and runs on this node");
        }
        if (!hasFrame && !holder.edits().isHeldForOthers(resident)) {
            return new Obstacle(holder, "it holds the monitor in a block outside the object");
        }
        boolean canAllStartAgain = resident.queueLength() == 0
                || resident.queued(Integer.MAX_VALUE).stream()
                        .allMatch(queued -> !queued.isDead() && MovedFrames.canStartAgain(queued, resident));
        return canAllStartAgain ? null : new Obstacle(holder, "it holds the monitor, and not all that queue can move");
    }

    /** Whether the frame waits on its own object. */
    static boolean waits(Frame frame) {
        return frame.segment.frame() == frame && frame.segment.releasedMonitor() == frame.resident;
    }

    private static @Nullable String maybeWhy(Frame frame) {
        ThreadSegment segment = frame.segment;
        if (segment.isDead()) {
            return "it has failed, and has yet to stop";
        }
        if (!frame.isUnwound() || segment.mayBeRunning()) {
            return whyOnStack(frame);
        }
        if (frame.isTiedToThread() || FrameLocks.mayExcludeOthers(frame)) {
            return "it has a task, a private lock or a permit";
        }
        if (frame.saves().isUnsaved() || frame.isInDeletedBody() || frame.mayHaveLostEntry()) {
            return "it may have changed the object without the monitor";
        }
        return waits(frame) && !segment.place().isWaiting() ? "it queues for the monitor" : null;
    }

    private static String whyOnStack(Frame frame) {
        ThreadSegment segment = frame.segment;
        if (segment.lifetime() != null) {
            return "it was started on this node";
        }
        if (segment.frame() == frame && segment.awaitedMonitor() != null && segment.releasedMonitor() == null) {
            return "it queues for a monitor";
        }
        if (segment.frame() == frame && segment.outcall() == null && segment.releasedMonitor() == null) {
            return "it runs, sleeps or blocks in the application's code";
        }
        if (segment.transaction() != null) {
            return "it is in a transaction";
        }
        return segment.keepsThread() && !frame.resident.isPlain()
                ? "it has reached outside its object, whose class is not plain"
                : "its frame cannot unwind there";
    }
}
