package dev.weft.thread.save;

import dev.weft.RefusedError;
import dev.weft.model.StateDiff;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.ContainerUpdate;
import dev.weft.thread.jvm.Fences;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameTasks;
import dev.weft.thread.state.FrameUpdates;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps snapshots away from containers that the JDK is in the middle of updating. A thread can stop there only in a
 * callback, such as the comparator of a sort, so the weaver brackets the calls that have one.
 */
public final class ContainerUpdates {
    /** How often a task looks at the holder whose update it waits for. */
    private static final long LOOK_NANOS = 5 * Limits.MILLI;

    /** A snapshot has found this frame in its way, and must be tried again later. */
    static final class Midway extends RuntimeException {
        private static final long serialVersionUID = 1;

        final transient Frame frame;

        Midway(Frame frame) {
            super(null, null, false, false);
            this.frame = frame;
        }
    }

    private final LocalMember local;
    private final Application app;
    private final ResidentObjects residents;

    public ContainerUpdates(LocalMember local, Application app, ResidentObjects residents) {
        this.local = local;
        this.app = app;
        this.residents = residents;
    }

    /** The frames that are in an update. For the saver, while the object is frozen. */
    static List<Frame> of(ResidentObject resident) {
        ThreadSegment saver = resident.saver();
        ThreadSegment first = resident.frames.active();
        if (saver == null
                || (resident.frames.pausedInUpdates() == 0
                        && (first == null || (first == saver && saver.nextActive() == null))
                        && (saver.frame() == null || saver.frame().updates().innermost() == null))) {
            return List.of();
        }
        List<Frame> frames;
        try (var _ = saver.loop().lock()) {
            frames = resident.frames.unsettled();
        }
        frames.removeIf(frame -> containers(frame, false).isEmpty());
        return frames;
    }

    /** Whether even a look at the state might wait for a lock that a stopped thread has. */
    static boolean anyLocksItsContainer(ResidentObject resident) {
        return of(resident).stream().anyMatch(ContainerUpdates::locksItsContainer);
    }

    private static boolean locksItsContainer(Frame frame) {
        return frame.segment != frame.resident.saver()
                && containers(frame, false).stream().anyMatch(BlockingQueue.class::isInstance);
    }

    /** Whether the frame puts off its own saves. In a plain container that is whole, it would else save once for each element. */
    static boolean isMidway(Frame frame) {
        return frame.updates().innermost() != null
                && (isTorn(frame)
                        || containers(frame, false).stream()
                                .anyMatch(
                                        each -> each.getClass().getPackageName().equals("java.util")));
    }

    /** Whether a container that the frame is updating may be half done just now. */
    static boolean isTorn(Frame frame) {
        return frame.updates().innermost() != null && !containers(frame, true).isEmpty();
    }

    /** Comes before any look at the live state. */
    static void requireReadable(ResidentObject resident) {
        for (Frame frame : of(resident)) {
            if (locksItsContainer(frame)) {
                throw inTheWay(frame);
            }
        }
    }

    /** Comes before these fields are saved. */
    static void requireWhole(ResidentObject resident, StateDiff diff, long fields) {
        for (Frame frame : of(resident)) {
            if ((diff.fieldsWith(containers(frame, true), 0, frame.touched()) & fields) != 0) {
                throw inTheWay(frame);
            }
        }
    }

    private static RuntimeException inTheWay(Frame frame) {
        if (needs(frame, Objects.requireNonNull(frame.resident.saver()))) {
            throw new RefusedError(
                    "cannot save " + frame.resident.ref + ": one of its collections is in the middle of an"
                            + " update, such as a sort, whose callback takes the monitor. Make the method that updates it"
                            + " synchronized.");
        }
        return new Midway(frame);
    }

    /** The containers that the frame is updating, or only those that may be torn. */
    static List<Object> containers(Frame frame, boolean torn) {
        List<Object> containers = new ArrayList<>();
        for (ContainerUpdate update = frame.updates().innermost(); update != null; update = update.outer()) {
            if ((update.tears() || !torn) && update.isUnderWay()) {
                containers.add(update.container());
            }
        }
        return containers;
    }

    /** Waits until the frame has gone on, or cannot. False if the saver is a task for which the frame seems to wait. */
    static boolean await(ThreadSegment saver, Frame frame) {
        ContainerUpdate update = frame.updates().innermost();
        if (update != null && update.awake() != null) {
            saver.pause(Limits.MILLI); // it may go back to waiting, which nobody reports
        } else if (update != null && isTaskOfHolder(saver, frame)) {
            return awaitHolder(saver, frame, update);
        } else if (update != null) {
            FrameUpdates.markAwaited(frame);
            Fences.atSafepoints(); // the frame ends its update with no fence
            saver.await(
                    () -> update != frame.updates().innermost() || needs(frame, saver) || frame.resident.sleep(saver));
        }
        return true;
    }

    private static boolean isTaskOfHolder(ThreadSegment saver, Frame frame) {
        try (var _ = saver.loop().lock()) {
            Frame task = saver.frame();
            return task != null && frame.isInHold() && FrameTasks.stemsFrom(task, frame.resident.tasks());
        }
    }

    /** Nothing shows who would end a wait for a future or a latch. So a holder that stays in one is taken to wait for its task. */
    private static boolean awaitHolder(ThreadSegment task, Frame holder, ContainerUpdate update) {
        Thread thread = Objects.requireNonNull(holder.segment.thread());
        Object awaited = null;
        long since = task.loop().nanoTime();
        while (update == holder.updates().innermost()) {
            long now = task.loop().nanoTime();
            Object blocker = LockSupport.getBlocker(thread);
            boolean waits =
                    !holder.segment.isBlocked() && (blocker != null || thread.getState() == Thread.State.WAITING);
            if (!waits || blocker != awaited) {
                awaited = blocker;
                since = now;
            } else if (now - since > Limits.FAULT_TIMEOUT_NANOS) {
                return false;
            }
            task.pause(LOOK_NANOS);
        }
        return true;
    }

    static RefusedError awaitedByHolder(ResidentObject resident) {
        return new RefusedError(
                "cannot save " + resident.ref + ": a task has changed a field that its holder has changed,"
                        + " and the holder is waiting in the middle of an update, such as a sort. Have the task return a result"
                        + " that the holder stores, or wait for it before the update.");
    }

    private static boolean needs(Frame frame, ThreadSegment saver) {
        ResidentObject awaited = frame.segment.awaitedMonitor();
        return frame.segment == saver || (awaited != null && awaited.holder() == saver);
    }

    /** A dead thread's error has ended an update midway. Outside a hold, no undoing would come before the next save. */
    public void brokenOff(Frame frame, ContainerUpdate update) {
        byte[] state = frame.resident.state();
        if (update.tears()
                && !frame.isInHold()
                && state != null
                && app.encoding().wasPart(frame.body(), state, update.container())) {
            try (var _ = local.loop.lock()) {
                residents.discard(
                        frame.resident, "a thread failed in the middle of an update in " + frame.resident.ref);
            }
        }
    }
}
