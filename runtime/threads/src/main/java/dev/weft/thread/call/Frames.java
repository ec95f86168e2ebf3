package dev.weft.thread.call;

import dev.weft.thread.api.Application;
import dev.weft.thread.base.Retention;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.fencing.Rollbacks;
import dev.weft.thread.message.Op;
import dev.weft.thread.metrics.Meters;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.save.UnlockedWrites;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameFailure;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ResidentRefusal;
import dev.weft.thread.state.StreamWorkers;
import dev.weft.thread.state.ThreadSegment;

/** Pauses a frame while its thread uses another object, and ends it. {@link Entries} makes frames. */
public final class Frames {
    private final Application app;
    private final ResidentObjects residents;
    private final Loans loans;
    private final UnlockedWrites unlocked;
    private final Rollbacks rollbacks;
    private final Meters meters;

    public Frames(
            Application app,
            ResidentObjects residents,
            Loans loans,
            UnlockedWrites unlocked,
            Rollbacks rollbacks,
            Meters meters) {
        this.app = app;
        this.residents = residents;
        this.loans = loans;
        this.unlocked = unlocked;
        this.rollbacks = rollbacks;
        this.meters = meters;
    }

    /**
     * The thread is about to ask for an operation. Unless this throws, {@link #resume} must follow.
     *
     * @param saves false if the caller has already saved what the frame wrote without the monitor
     */
    void pause(ThreadSegment segment, boolean saves) {
        Frame frame = segment.frame();
        if (frame == null) {
            return;
        }
        if (saves) {
            ResidentRefusal.refuseAgain(frame.resident, segment);
            unlocked.calling(segment);
        }
        try {
            loans.awaitStamp(segment, frame.resident);
        } catch (Throwable e) {
            unlocked.resumed(segment);
            throw e;
        }
    }

    /** The operation that the thread asked for at that time is over. */
    void resume(ThreadSegment segment, Op op, long sinceNanos) {
        meters.returned(segment.frame(), op, sinceNanos);
        unlocked.resumed(segment);
    }

    /** Saves what the frame wrote without the monitor, and leaves it. */
    void end(Frame frame) {
        try {
            unlocked.returning(frame);
        } finally {
            leave(frame);
        }
    }

    /** Takes the frame off its thread and its object. */
    void leave(Frame frame) {
        StreamWorkers.leaving(frame);
        ResidentObject resident = frame.resident;
        ThreadSegment segment = frame.segment;
        int departures = resident.frames.departures();
        Retention retention = frame.maybeBody() == null
                ? Retention.NOT_AT_ALL
                : app.lifecycle().retention(frame.maybeBody());
        try (var _ = segment.loop().lock()) {
            if (frame.maybeBody() == resident.body()) {
                // If another call has left since that look, it may know better.
                if (resident.frames.departures() != departures
                        && resident.retention().compareTo(retention) > 0) {
                    retention = resident.retention();
                }
                resident.setRetention(retention);
                if (retention != Retention.NOT_AT_ALL && segment.locks().held() > 0) {
                    residents.pin(segment, resident);
                }
                if (frame.isInHold()) {
                    resident.addToHold(frame.tasks().leavesHoldNothing() ? 0 : frame.touched());
                    if (frame.isExposed()) {
                        resident.exposeHold();
                    }
                } else if (segment.death() != null && FrameFailure.leftUnsaved(frame) != 0 && !resident.isDiscarded()) {
                    rollbacks.leftDirty(frame);
                }
            }
            // A dead thread too: others may read what it has written, and its callers what it has read.
            if (!Causality.isIndependent(frame)) {
                Causality.exchangeDepsOnExit(segment, resident);
            }
            if (resident.laterChanges() != null) {
                rollbacks.left(frame);
            }
            resident.pop(frame);
        }
    }

    /** The operation is over on the object's owner, and gives up its use of the object, unless it has already. */
    void finish(Route route) {
        ThreadSegment segment = route.segment;
        ResidentObject resident = route.resident;
        if (resident == null) {
            return;
        }
        route.resident = null;
        try {
            loans.awaitStamp(segment, resident);
        } finally {
            try (var _ = segment.loop().lock()) {
                meters.served(segment, route.frame, route.foundNanos);
                residents.leave(resident);
            }
        }
    }
}
