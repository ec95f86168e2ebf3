package dev.weft.thread.state;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Those who may be waiting for a task. A latch, a lock or a thread's end carries no error. So if the task loses a write, they fail,
 * or they would take that write for saved, or wait for a signal that never comes.
 *
 * @param giver the frame that gave the task out
 * @param call the first frame from which the task stems, through any other tasks
 */
public record TaskWaiters(Frame giver, Frame call) {
    /** For a task that the frame gives out, in the course of one that has those waiters. */
    public static @Nullable TaskWaiters of(@Nullable Frame giver, @Nullable TaskWaiters outer) {
        if (giver == null) {
            return outer;
        }
        boolean isTask = outer != null && giver.tasks().isVisiting() && outer.call.resident == giver.resident;
        FrameTasks.markGiver(FrameTasks.callOf(giver));
        return new TaskWaiters(giver, outer != null && isTask ? outer.call : giver);
    }

    /**
     * Once both frames have left, any call that is parked in the object may be the one that waits. But a call that has failed has left
     * the wait to nobody, so then only one that has used the state counts. An undoer has an error of its own. Takes the lock.
     */
    void fail(Frame task, String why, Predicate<Frame> which) {
        try (var _ = task.segment.loop().lock()) {
            List<Frame> waiters = Stream.of(giver, call)
                    .filter(frame -> frame.resident.frames.contains(frame))
                    .toList();
            if (waiters.isEmpty()) {
                waiters = task.resident.frames.all().stream()
                        .filter(frame -> isParkedCall(frame) && (!call.isDead() || frame.hasUsedState()))
                        .toList();
            }
            for (Frame waiter : waiters) {
                if (waiter.segment != task.segment && waiter.segment != task.resident.saver() && which.test(waiter)) {
                    waiter.segment.kill("a task that it may wait for has lost a write to " + task.ref() + ": " + why);
                }
            }
        }
    }

    /** Under the lock. A running call that asks for that lock parks too, but waits for no task. */
    private static boolean isParkedCall(Frame frame) {
        Thread thread = frame.segment.thread();
        return !frame.tasks().isVisiting()
                && !frame.isPaused()
                && !frame.segment.isBlocked()
                && thread != null
                && (thread.getState() == Thread.State.WAITING || thread.getState() == Thread.State.TIMED_WAITING)
                && !frame.segment.loop().isAwaitedBy(thread);
    }
}
