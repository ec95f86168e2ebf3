package dev.weft.thread.save;

import dev.weft.loop.Loop;
import dev.weft.thread.api.Application;
import dev.weft.thread.change.ContainerUpdate;
import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameFailure;
import dev.weft.thread.state.FrameTasks;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.Snapshots;
import dev.weft.thread.state.StreamWorkers;
import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.AbstractOwnableSynchronizer;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a failed call from overwriting a write that followed from its error. Such a call runs on until it is out of
 * library code and of its handlers, and an error at one of its stores would cut those short. So if it changes a field that
 * another thread has changed since, the object is discarded. The store then goes into a body that is never saved again.
 * The call's tasks and the steps of its parallel streams count as the call, even while their threads live. Where no barrier would see their
 * stores, they count as changing all parts that the call has got at.
 *
 * <p>Invariant: from when a caller may have its error until the frame has left, the frame's thread is armed in the
 * {@link WriteBarrier}, and its object notes what living frames change. Guarded by the loop lock.
 */
public final class LateChanges {
    /** The thread that was armed for a frame, and the number of its failure in its object. */
    private record Failure(@Nullable Thread armed, long number) {}

    /** Every field counts as changed since. It is for a call that is half undone, and for a step whose failed call has left. */
    private static final long FORGOTTEN = -1;

    final RefusedCalls refused;

    private final Loop loop;
    private final Application app;
    private final ResidentObjects residents;
    private final Map<Frame, Failure> failures = new HashMap<>();

    /** Those of them that may have parallel streams. A save must look at these even if they are paused. */
    private final Set<Frame> forked = new HashSet<>();

    LateChanges(Loop loop, Application app, ResidentObjects residents) {
        this.loop = loop;
        this.refused = new RefusedCalls(loop);
        this.app = app;
        this.residents = residents;
    }

    /** The thread's caller may have its error from now on. If this is called again, the first call counts. */
    public void suspect(ThreadSegment segment) {
        for (Frame frame = segment.frame(); frame != null; frame = frame.outer) {
            if (!failures.containsKey(frame)) {
                watch(frame, FrameFailure.suspect(frame));
                stepsOf(frame).forEach(this::suspectWithItsCall);
            }
        }
    }

    /** Gives the step the failure of its call, if that has one. */
    void suspectWithItsCall(Frame step) {
        Frame call = FrameTasks.originOf(step);
        if (FrameFailure.mayHaveFailed(call) && !failures.containsKey(step)) {
            Failure failure = failures.get(call);
            FrameFailure.suspect(step);
            watch(
                    step,
                    failure != null
                            ? failure.number
                            : FrameFailure.isOutlivedByTasks(call)
                                    ? call.failure().number()
                                    : FORGOTTEN);
        }
    }

    private void watch(Frame frame, long number) {
        frame.segment.keepThread();
        Thread thread = frame.segment.thread();
        failures.put(frame, new Failure(thread, number));
        if (thread != null) {
            WriteBarrier.arm(thread);
        }
        watchWorkers(frame);
    }

    void watchWorkers(Frame frame) {
        if (StreamWorkers.anyOf(frame) && failures.containsKey(frame)) {
            forked.add(frame);
        }
    }

    private static List<Frame> stepsOf(Frame call) {
        if (!call.tasks().hasForked() && !call.tasks().gaveTasks()) {
            return List.of();
        }
        List<Frame> steps = call.resident.frames.all();
        steps.removeIf(frame -> frame == call || FrameTasks.originOf(frame) != call || frame.isDead());
        return steps;
    }

    /** An undoing takes back changes of the dead call. Its handlers would take them back again, so no further change of its may be saved. */
    void undone(Frame frame) {
        failures.computeIfPresent(frame, (_, failure) -> new Failure(failure.armed, FORGOTTEN));
    }

    /** The thread has not failed after all. */
    public void acquit(ThreadSegment segment) {
        for (Frame frame = segment.frame(); frame != null && !frame.isDead(); frame = frame.outer) {
            forget(frame);
            stepsOf(frame).forEach(this::forget);
        }
    }

    /** Does nothing unless the frame is suspected. */
    void forget(Frame frame) {
        boolean leavesStreams = forked.remove(frame) && FrameTasks.callOf(frame).isDead();
        if (leavesStreams) {
            assigning(frame, StreamWorkers.unseenStores(frame));
        }
        Failure failure = failures.remove(frame);
        if (failure != null) {
            FrameFailure.endSuspicion(frame);
            if (failure.armed != null) {
                WriteBarrier.disarm(failure.armed);
            }
        }
        if (leavesStreams && StreamWorkers.anyRunFor(frame) && StreamWorkers.unseenStores(frame) != 0) {
            residents.failOver(frame.resident, "the parallel stream of a failed call may still be changing it");
        }
    }

    /** Comes before a dead frame assigns these fields, and after any suspected one has. A living one is held back before. */
    void assigning(Frame frame, long fields) {
        if (fields != 0 && (fields & changedSince(frame)) != 0) {
            failOver(frame.resident);
        }
    }

    /** The same for a change to the target, or to an object that is not known. */
    void changing(Frame frame, @Nullable Object target) {
        long changed = isLock(target) ? 0 : changedSince(frame);
        if (changed != 0 && (changed & fieldsWith(frame, target)) != 0) {
            failOver(frame.resident);
        }
    }

    /** Comes before a save. A failed call that is in a read, or in an update such as a sort, may store and block again with no barrier. */
    void saving(ResidentObject resident) {
        if (resident.laterChanges() == null) {
            return;
        }
        List<Map.Entry<Frame, Object>> reads = new ArrayList<>();
        try (var _ = loop.lock()) {
            for (Frame frame : resident.frames.unsettled()) {
                ContainerUpdate update = frame.updates().innermost();
                if (update != null && update.storesBetweenCallbacks()) {
                    assigning(frame, frame.touched());
                }
                for (Object input : frame.updates().inputs()) {
                    reads.add(Map.entry(frame, input));
                }
                assigning(frame, frame.updates().earlierInputs());
            }
            for (Frame frame : List.copyOf(forked)) {
                assigning(frame, frame.resident == resident ? StreamWorkers.unseenStores(frame) : 0);
            }
        }
        reads.forEach(read -> changing(read.getKey(), read.getValue())); // this may walk the state, so it has no lock
    }

    /**
     * For the saver, before it reads the state. A call may have read a field under a private lock, and store what it worked out from
     * that after the field was undone. That would bring the undone write back, so it is never saved.
     */
    void encoding(ThreadSegment saver, ResidentObject resident) {
        if (refused.anyHasChanged(resident, saver)) {
            try (var _ = loop.lock()) {
                residents.failOver(resident, "a call changed what its refusal had undone");
            }
            saver.checkAlive();
        }
        Object body = resident.body();
        byte[] last = resident.locks().hasMisledLockers() ? resident.state() : null; // it may take a copy
        if (body == null || last == null) {
            return;
        }
        Snapshots.freeze(saver, resident);
        long fields;
        try (var _ = loop.lock()) {
            fields = resident.locks().touchedByMisledLockers();
        }
        if (fields != 0
                && (ContainerUpdates.anyLocksItsContainer(resident)
                        || app.encoding().compare(body, last).differing(fields) != 0)) {
            try (var _ = loop.lock()) {
                residents.failOver(
                        resident, "a call changed what it had read under a private lock before that was undone");
            }
            saver.checkAlive();
        }
    }

    /** What living threads may have changed since the call failed. A dead thread's hold is undone, so its stores overwrite nothing. */
    private long changedSince(Frame dead) {
        ResidentObject resident = dead.resident;
        try (var _ = loop.lock()) {
            Failure failure = failures.get(dead);
            boolean willRelease = !dead.isDead()
                    && resident.holder() == dead.segment
                    && FrameTasks.originOf(dead).segment != dead.segment;
            if (failure == null || !(dead.savesForItself() || willRelease) || resident.isDiscarded()) {
                return 0;
            }
            if (failure.number == FORGOTTEN) {
                return Frame.ALL_FIELDS;
            }
            long fields = Objects.requireNonNull(resident.laterChanges()).since(failure.number);
            List<Frame> others = resident.frames.unsettled();
            ThreadSegment holder = resident.holder();
            for (Frame frame = holder == null ? null : holder.frame(); frame != null; frame = frame.outer) {
                others.add(frame);
            }
            others.removeIf(other -> FrameTasks.originOf(other) == FrameTasks.originOf(dead));
            for (Frame other : others) {
                fields |= other.resident == resident && other.segment != dead.segment && !other.isDead()
                        ? other.mayHaveChanged()
                        : 0;
            }
            return fields;
        }
    }

    private long fieldsWith(Frame dead, @Nullable Object target) {
        byte[] state = dead.resident.state();
        if (target == null || state == null) {
            return dead.touched();
        }
        try {
            return app.encoding().compare(dead.body(), state).fieldsWith(List.of(target), 0, 0);
        } catch (RuntimeException e) {
            return Frame.ALL_FIELDS; // a dead thread cannot stop the others, and one has changed what it was walking
        }
    }

    /** To give back a permit or a lock overwrites nothing. A store into a subclass's field is reported with no target. */
    private static boolean isLock(@Nullable Object target) {
        return target instanceof Semaphore
                || target instanceof AbstractOwnableSynchronizer
                || (target != null && target.getClass().getPackageName().equals(Lock.class.getPackageName()));
    }

    private void failOver(ResidentObject resident) {
        try (var _ = loop.lock()) {
            residents.failOver(resident, "a failed call changed it after another thread had");
        }
    }
}
