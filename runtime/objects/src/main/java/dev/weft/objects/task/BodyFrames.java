package dev.weft.objects.task;

import dev.weft.RefusedError;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.barrier.SemaphorePermits;
import dev.weft.objects.shared.Deletion;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.thread.api.Threads;
import dev.weft.thread.jvm.ThreadLocals;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameFailure;
import dev.weft.thread.state.FrameReports;
import dev.weft.thread.state.FrameTasks;
import dev.weft.thread.state.StreamStep;
import dev.weft.thread.state.TaskGroup;
import dev.weft.thread.state.TaskWaiters;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Enters and leaves a frame on a body that the calling thread has in hand, as a task or an inner object of that body does. */
public final class BodyFrames {
    private static volatile Consumer<Frame> lastStep = _ -> {};

    private BodyFrames() {}

    /** The package of calls says here what ends such a frame in a body that has lent values. */
    public static void beforeLeaving(Consumer<Frame> step) {
        lastStep = step;
    }

    /** Puts the thread into a frame on the target's own body, where nothing is copied. Null if that is not live. */
    public static @Nullable Frame enter(Threads threads, Identity target) {
        boolean mayBeLive = target.mayBeLive();
        refuseLateStep(threads, target, mayBeLive);
        if (!mayBeLive) {
            return null;
        }
        ScratchCopy.refuse("uses", target.ref);
        Frame visit = threads.visit(target.ref, Objects.requireNonNull(target.body()));
        if (visit == null) {
            target.markDropped();
            refuseLateStep(threads, target, false);
        } else {
            FrameTasks.runFor(visit, TaskRun.current().scope.waiting);
            FrameTasks.setWaiters(visit, TaskRun.current().scope.waiters);
            FrameReports.beganStep(visit);
            if (visit.tasks().isStranger()) {
                visit.setExact(true);
                Parts.watch(target); // so that a stranger that only reads saves nothing
            }
        }
        return visit;
    }

    /** A failed call's step may not come into the object once that call or its body has gone, nor its task once the body has, since nobody could judge its stores. */
    private static void refuseLateStep(Threads threads, Identity target, boolean mayBeLive) {
        TaskWaiters waiters = mayBeLive || !ThreadLocals.areInUse() ? null : TaskRun.current().scope.waiters;
        if (waiters != null
                && target.body() != null
                && waiters.call().ref().equals(target.ref)
                && FrameFailure.isOutlivedByTasks(waiters.call())) {
            throw new RefusedError(
                    "This task belongs to a call of " + target.ref
                            + " that has failed, and the object has since been loaded afresh, so the task may no longer use it. Make the call again.");
        }
        Frame waiting = StreamStep.waiting();
        if (waiting == null || threads.frame() != null) {
            return;
        }
        Frame call = FrameTasks.callOf(waiting);
        boolean late = mayBeLive ? call.failure().hasLeftDead() : call.isDead() && FrameFailure.mayHaveFailed(call);
        if (late && call.ref().equals(target.ref)) {
            TaskGroup.refuseIfUndone(target.ref);
            throw new RefusedError("This parallel stream belongs to a call of " + target.ref
                    + " that has failed, so it may no longer use the object. Make the call again.");
        }
    }

    public static void leave(Threads threads, Identity target, Frame visit) {
        try {
            Deletion.refuseLateChanges(visit);
            if (target.hasLent()) {
                lastStep.accept(visit);
            }
        } finally {
            SemaphorePermits.settle(visit);
            target.left();
            TaskRun.current().left(visit);
            threads.leave(visit);
        }
    }
}
