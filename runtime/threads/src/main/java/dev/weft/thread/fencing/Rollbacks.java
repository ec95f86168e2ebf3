package dev.weft.thread.fencing;

import dev.weft.ThreadFailedError;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.save.KeptWrites;
import dev.weft.thread.save.Restorer;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameFailure;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.transaction.Settlements;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Clears up after dead threads: undoes their holds, frees their monitors, and saves what they wrote without one.
 * {@link Fencing} says when.
 *
 * <p>Restoring runs application code, such as hashCode, so it takes a thread of the runtime's own, an undoer. The
 * undoer takes over the dead thread's hold, so nobody gets the monitor before the state is back. An object that only the dead
 * thread was using needs none of that: it leaves the heap, and its next call loads the last save.
 */
public final class Rollbacks {
    /** Fields that a dead thread may have changed without the monitor. */
    private record DirtyFields(ResidentObject resident, long fields) {}

    private final LocalMember local;
    private final ResidentObjects residents;
    final Monitors monitors;
    final Restorer restorer;
    private final KeptWrites kept;
    private final Origin origin;
    private final DoomedQueues doomed;
    private final Settlements settlements;

    private final Map<ThreadSegment, List<DirtyFields>> dirty = new HashMap<>();
    private final Map<ResidentObject, List<DirtyFields>> toUndo = new LinkedHashMap<>();

    public Rollbacks(
            LocalMember local,
            ResidentObjects residents,
            Monitors monitors,
            Restorer restorer,
            KeptWrites kept,
            Origin origin,
            Settlements settlements) {
        this.settlements = settlements;
        this.local = local;
        this.residents = residents;
        this.monitors = monitors;
        this.restorer = restorer;
        this.kept = kept;
        this.origin = origin;
        doomed = new DoomedQueues(local);
    }

    /** A dead frame leaves fields that it may have changed without the monitor. */
    public void leftDirty(Frame frame) {
        residents.use(frame.resident);
        restorer.deadWrites.leftDirty(frame);
        dirty.computeIfAbsent(frame.segment, _ -> new ArrayList<>())
                .add(new DirtyFields(frame.resident, FrameFailure.leftUnsaved(frame)));
    }

    /** A frame leaves an object in which a call has failed, or may have. */
    public void left(Frame frame) {
        restorer.deadWrites.left(frame);
    }

    /** Whether {@link #fenced} has anything to do for the stopped segment. */
    boolean awaitsFence(ThreadSegment segment) {
        return segment.heldMonitor() != null
                || monitors.isDeadWaiter(segment)
                || dirty.containsKey(segment)
                || segment.locks().hasPinned();
    }

    /** No part of the dead segment can run anywhere. May be called again. */
    void fenced(ThreadSegment segment) {
        residents.unpinAll(segment);
        monitors.forgetDeadWaiter(segment);
        while (segment.heldMonitor() != null) {
            freeMonitor(segment, segment.heldMonitor());
        }
        List<DirtyFields> left = dirty.remove(segment);
        if (left != null) {
            for (DirtyFields entry : left) {
                toUndo.computeIfAbsent(entry.resident(), _ -> new ArrayList<>()).add(entry);
            }
        }
    }

    /** Follows {@link #fenced}, once for all the threads fenced together, so that a hot object is restored once. */
    void undoDirtyFields() {
        toUndo.forEach(this::undoDirty);
        toUndo.clear();
    }

    private void undoDirty(ResidentObject resident, List<DirtyFields> inObject) {
        long fields = inObject.stream().mapToLong(DirtyFields::fields).reduce(0, (a, b) -> a | b);
        Runnable forget = () -> {
            for (int i = 0; i < inObject.size(); i++) {
                restorer.deadWrites.settled(resident);
                residents.leave(resident);
            }
        };
        if (needsUndoing(resident, fields)) {
            startUndoer(resident, undoer -> kept.saveOrUndo(undoer, resident, fields), _ -> forget.run());
        } else {
            forget.run();
        }
    }

    private void freeMonitor(ThreadSegment segment, ResidentObject resident) {
        doomed.holderDied(resident);
        restorer.voiding(resident);
        boolean hasUnmarkedWork = resident.tasks() != null || resident.holdIsExposed();
        if (resident.kept() != null && needsUndoing(resident, Frame.ALL_FIELDS)) {
            settlements.abandoned(segment, resident);
        } else if (!hasUnmarkedWork && resident.heldTouched() != 0 && residents.mayBeLoadedInPlaceOfUndoing(resident)) {
            resident.dropBody();
            passOn(segment, resident);
        } else if (needsUndoing(resident, hasUnmarkedWork ? Frame.ALL_FIELDS : resident.heldTouched())) {
            ThreadSegment undoer = startUndoer(
                    resident, saver -> restorer.rollBack(saver, resident, resident::heldTouched), holder -> {
                        if (holder.death() == null) { // otherwise it is fenced in its turn
                            passOn(holder, resident);
                        }
                    });
            monitors.transfer(segment, undoer, resident);
        } else {
            passOn(segment, resident);
        }
    }

    private void passOn(ThreadSegment holder, ResidentObject resident) {
        if (resident.takeNotification()) {
            monitors.signal(resident, false);
        }
        monitors.free(holder, resident);
    }

    private boolean needsUndoing(ResidentObject resident, long fields) {
        return fields != 0 && !resident.isDiscarded() && local.expelled() == null;
    }

    /**
     * The last action runs under the lock. It runs even if the undoer fails, since it gives up the use of the object that
     * would keep newcomers out for ever.
     */
    private ThreadSegment startUndoer(
            ResidentObject resident, Consumer<ThreadSegment> work, Consumer<ThreadSegment> last) {
        return origin.startInternal(undoer -> {
            try {
                work.accept(undoer);
                undoer.await(() -> {
                    last.accept(undoer);
                    return true;
                });
            } catch (ThreadFailedError e) {
                try (var _ = local.loop.lock()) {
                    residents.discard(resident, "the saved state of " + resident.ref + " could not be put back");
                    last.accept(undoer);
                }
            }
        });
    }
}
