package dev.weft.objects.task;

import dev.weft.objects.barrier.SemaphorePermits;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameTasks;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Enters and leaves a frame on a body that the calling thread has in hand, as a task or an inner object of that body does. */
public final class BodyFrames {
    private BodyFrames() {}

    /** Puts the thread into a frame on the target's own body, where nothing is copied. Null if that is not live. */
    public static @Nullable Frame enter(Threads threads, Identity target) {
        if (!target.mayBeLive()) {
            return null;
        }
        Frame visit = threads.visit(target.ref, Objects.requireNonNull(target.body()));
        if (visit == null) {
            target.markDropped();
        } else {
            FrameTasks.runFor(visit, TaskRun.current().scope.waiting);
        }
        return visit;
    }

    public static void leave(Threads threads, Identity target, Frame visit) {
        SemaphorePermits.settle(visit);
        target.left();
        threads.leave(visit);
    }
}
