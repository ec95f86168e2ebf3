package dev.weft.thread.state;

import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import dev.weft.thread.jvm.ThreadLocals;
import org.jspecify.annotations.Nullable;

/**
 * A stretch in which a Java thread works on a frame's parallel stream. A thread's stretches nest.
 *
 * <p>Such a worker is a logical thread of its own, and its frames in the call's object are judged with the call. Once it goes
 * beyond those, it is <em>bound</em> to the call's thread until the stretch ends: it dies with that thread, and its voucher
 * lasts no longer than that thread's. So the call's error stops it wherever it is.
 *
 * <p>The run of a task whose future a call keeps is such a stretch too, but it is only bound, and belongs to no stream.
 */
public final class StreamStep {
    private static final ThreadLocal<@Nullable StreamStep> CURRENT = new ThreadLocal<>();

    /** Spares a process without parallel streams the look-up. Whoever works on one has set it. */
    private static boolean any;

    /** The frame to whose call the worker is bound. */
    private final @Nullable Frame leader;

    private final boolean isOfStream;
    private final @Nullable StreamStep outer;

    /** Set under the loop lock. A worker that has died may go on as a new logical thread. */
    private @Nullable ThreadSegment bound;

    private StreamStep(@Nullable Frame leader, boolean isOfStream, @Nullable StreamStep outer) {
        this.leader = leader;
        this.isOfStream = isOfStream;
        this.outer = outer;
    }

    /** The frame whose stream the calling thread works on. */
    public static @Nullable Frame waiting() {
        StreamStep step = current();
        return step == null || !step.isOfStream ? null : step.leader;
    }

    /** The frame whose stream or awaited task the calling thread works on. */
    public static @Nullable Frame leader() {
        StreamStep step = current();
        return step == null ? null : step.leader;
    }

    private static @Nullable StreamStep current() {
        return any && ThreadLocals.areInUse() ? CURRENT.get() : null;
    }

    /** The calling thread turns to that frame's stream, or to work that is no stream's. Returns what to give {@link #end}. */
    public static @Nullable StreamStep begin(@Nullable Frame waiting) {
        return waiting == waiting() && waiting == leader() ? null : push(waiting, true);
    }

    /** The same, for a task that the frame {@linkplain FrameTasks#lead awaits}. */
    public static StreamStep beginAwaited(Frame giver) {
        return push(giver, false);
    }

    private static StreamStep push(@Nullable Frame leader, boolean isOfStream) {
        any = true;
        StreamStep step = new StreamStep(leader, isOfStream, CURRENT.get());
        CURRENT.set(step);
        return step;
    }

    public static void end(@Nullable StreamStep step) {
        if (step != null) {
            CURRENT.set(step.outer);
            step.unbind();
        }
    }

    /** Comes before the calling thread enters a frame with no operation. */
    public static void visiting(ThreadSegment worker, Ref object) {
        Frame leader = leader();
        if (leader != null && !leader.ref().equals(object)) {
            operating(worker);
        }
    }

    /** Comes before the calling thread asks for an operation. A worker of a dead call fails here. */
    public static void operating(ThreadSegment worker) {
        StreamStep step = current();
        // A started thread may run a stage by chance, and would not outlive its death as a pool's thread does.
        if (step != null
                && step.leader != null
                && step.bound != worker
                && (step.isOfStream ? worker.lifetime != null : worker.isOrdinary())) {
            Frame call = FrameTasks.callOf(step.leader);
            if (call.segment != worker && call.segment.loop() == worker.loop()) {
                worker.await(() -> step.bind(worker, call));
                worker.checkAlive();
            }
        }
    }

    /** A step, which is not done while the call is held back. A call that has ended without failing has left the stream to itself. */
    private boolean bind(ThreadSegment worker, Frame call) {
        unbind();
        if (call.isDead() && FrameFailure.mayHaveFailed(call)) {
            StreamWorkers.kill(worker, call.segment);
        } else if (StreamWorkers.isRunning(call) && !StreamWorkers.follows(call.segment, worker)) {
            if (call.segment.hasVoucherLapsed()) {
                worker.loop().schedule(Limits.TICK_NANOS, worker::wake);
                return false;
            }
            bound = worker;
            StreamWorkers.bind(worker, call);
        }
        return true;
    }

    private void unbind() {
        if (bound != null && leader != null) {
            try (var _ = bound.loop().lock()) {
                StreamWorkers.unbind(bound, FrameTasks.callOf(leader));
                bound = null;
            }
        }
    }
}
