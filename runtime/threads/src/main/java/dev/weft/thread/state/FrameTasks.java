package dev.weft.thread.state;

import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A frame's ties to tasks and parallel streams: those that its call has given to other threads, and the one that it runs for a task's
 * owner. {@link TaskGroup} says how they relate to a hold.
 *
 * <p>This is a {@link LazyPart}. The frame's own thread makes and writes it, mostly without the lock. Other threads read it
 * under the lock.
 */
public final class FrameTasks {
    /** Stands in for a missing part. Nothing writes to it. */
    static final FrameTasks NONE = new FrameTasks();

    private static final AtomicReferenceFieldUpdater<Frame, @Nullable FrameTasks> PART =
            AtomicReferenceFieldUpdater.newUpdater(Frame.class, FrameTasks.class, "tasks");

    private @Nullable TaskGroup group;

    /** The hold whose undoing stops this task. */
    private @Nullable TaskGroup startedBy;

    private @Nullable Frame parent;

    /** A new step writes this and then asks whether its call is suspected. Whoever suspects a call does the reverse. */
    private volatile @Nullable Frame stream;

    /** Null unless the frame may {@linkplain #lead lead} other threads. */
    volatile @Nullable StreamWorkers workers;

    private boolean visiting;
    private boolean hidden;
    private boolean stranger;

    /** The stranger has ended, and has saved all its writes. */
    private boolean leavesHoldNothing;

    private volatile boolean gaveTasks;
    private volatile boolean published;
    private boolean takesSteps;

    private @Nullable TaskWaiters waiters;

    /** Why a write of the task has not been saved, and never will be. */
    private volatile @Nullable String loss;

    /** The task's last save has been put off until a transaction ends. */
    private boolean putOff;

    /** Since it last saved, the task has changed a part that others wait on. */
    private boolean hasWoken;

    /** How many tasks the call has given out that may hold parts of the state. */
    private int given;

    private FrameTasks() {}

    private static FrameTasks inflate(Frame frame) {
        return LazyPart.of(frame, PART, FrameTasks::new);
    }

    // The task that the frame runs

    /** Ties a new frame to its object's hold, if the calling thread runs a step or a task of that. Under the lock. */
    static void begin(Frame frame) {
        TaskGroup joined = TaskGroup.joinedIn(frame.resident);
        if (joined != null) {
            inflate(frame).group = joined;
            frame.resident.frames.list(frame);
        }
        TaskGroup starter = TaskGroup.starterIn(frame.resident);
        if (starter != null) {
            inflate(frame).startedBy = starter;
        }
        if (Standing.isStrangerToHoldOf(frame)) {
            inflate(frame).stranger = true;
        }
    }

    /** Whether the frame runs on the holder's thread, but for code that does not stem from the hold; see {@link Standing}. */
    public boolean isStranger() {
        return stranger;
    }

    public static void endStranger(Frame frame) {
        inflate(frame).leavesHoldNothing = true;
    }

    public boolean leavesHoldNothing() {
        return leavesHoldNothing;
    }

    /** The hold that the frame is part of, if it runs a step of the holder's parallel stream. */
    public @Nullable TaskGroup group() {
        return group;
    }

    boolean isInOpenHold() {
        return group != null && group.state == TaskGroup.State.OPEN;
    }

    boolean isUnreleased() {
        return group != null && group.state != TaskGroup.State.RELEASED;
    }

    /** Whether the frame runs a stream's step whose hold has been undone. */
    public boolean isUndone() {
        return group != null && group.state == TaskGroup.State.UNDONE;
    }

    /** Whether the frame runs a step of that hold, or a task that the hold has given to another thread. */
    public static boolean stemsFrom(Frame frame, @Nullable TaskGroup hold) {
        FrameTasks part = frame.tasks();
        return hold != null
                && (part.group == hold || (part.startedBy == hold && frame.segment != frame.resident.holder));
    }

    /** Ties a new frame to its thread's {@link StreamStep}, and to the frame that has given its function to a stream, if any. */
    public static void runFor(Frame frame, @Nullable Frame giver) {
        inflate(frame).parent = ifInSameObject(frame, giver);
        inflate(frame).stream = ifInSameObject(frame, StreamStep.waiting());
    }

    private static @Nullable Frame ifInSameObject(Frame frame, @Nullable Frame other) {
        return other != null && other.resident == frame.resident ? other : null;
    }

    /** The frame that saves for this one, since this runs a function that it has given to a parallel stream. */
    public @Nullable Frame parent() {
        return parent;
    }

    /** The call for whose parallel stream the frame runs a step, however deeply nested. Any other frame is its own call. */
    public static Frame callOf(Frame frame) {
        Frame waiting = frame.tasks().stream;
        return waiting == null ? frame : callOf(waiting);
    }

    /** The call in the same object from which the frame stems, as a step or as a task. Any other frame is its own. */
    public static Frame originOf(Frame frame) {
        Frame call = callOf(frame);
        TaskWaiters waiters = call.tasks().waiters;
        return waiters != null && waiters.call().resident == call.resident ? callOf(waiters.call()) : call;
    }

    static void markGiver(Frame frame) {
        inflate(frame).gaveTasks = true;
    }

    public boolean gaveTasks() {
        return gaveTasks;
    }

    public static void markVisiting(Frame frame) {
        inflate(frame).visiting = true;
    }

    /** Whether the frame runs a task, lambda or inner object of the body for another thread, and is no call. */
    public boolean isVisiting() {
        return visiting;
    }

    /** The frame runs a task, which is about to store into a volatile field or a concurrent part of the state. */
    public static void publish(Frame frame) {
        if (!frame.tasks().published) {
            frame.resident.frames.markPublished();
            inflate(frame).published = true;
        }
    }

    /** Whether the task has made a change since it last saved that other threads can poll for. */
    public boolean hasPublished() {
        return published;
    }

    /** For the frame's own thread, whose innermost it is; see {@link Standing}. */
    static void setHidden(Frame frame, boolean hidden) {
        inflate(frame).hidden = hidden;
        frame.running = hidden ? null : Thread.currentThread();
    }

    /** Whether the frame's thread runs a stranger's code, to which it is in no object. */
    public boolean isHidden() {
        return hidden;
    }

    public static void setWaiters(Frame frame, @Nullable TaskWaiters waiters) {
        inflate(frame).waiters = waiters;
    }

    /** The frame's unsaved writes will not be saved. If it runs a task, others may have heard of them already. */
    public static void lose(Frame frame, String why) {
        FrameTasks part = frame.tasks();
        if (part.visiting) {
            part.loss = why;
            if (part.hasWoken) {
                failWaitersIfLost(frame);
            } else if (part.published) {
                failWaiters(frame, why, waiter -> mayHaveRead(waiter, frame.touched()));
            }
        }
    }

    /** A synchronized method does not mark which fields it reads. */
    private static boolean mayHaveRead(Frame frame, long fields) {
        return ((frame.read | frame.readOnly | frame.reachable()) & fields) != 0
                || (frame.isInHold() && frame.hasReadUnmarked);
    }

    /** For where a task's error cannot reach those who wait for it. */
    public static void failWaitersIfLost(Frame frame) {
        String why = frame.tasks().loss;
        if (why != null) {
            frame.tasks().loss = null;
            failWaiters(frame, why, _ -> true);
        }
    }

    /** An undone holder has an error of its own. */
    private static void failWaiters(Frame frame, String why, Predicate<Frame> which) {
        FrameTasks part = frame.tasks();
        if (part.waiters != null && (part.startedBy == null || !part.startedBy.isUndone())) {
            part.waiters.fail(frame, why, which);
        }
    }

    /** The task is about to change a part that others wait on, such as a latch. */
    public static void wake(Frame frame) {
        inflate(frame).hasWoken = true;
    }

    /** The task goes on with unsaved changes. Whoever reads the object must save them first. */
    public static void putOff(Frame frame) {
        publish(frame);
        inflate(frame).putOff = true;
    }

    public boolean isPutOffFor(Frame call) {
        return putOff && waiters != null && waiters.call() == call;
    }

    /** Comes before a signal that no reader's save would follow. */
    public static void failIfPutOff(Frame frame) {
        if (frame.tasks().putOff) {
            String why = "its task could not save " + frame.ref()
                    + " before a transaction ended, and that waited for a private lock";
            try (var _ = frame.segment.loop().lock()) {
                frame.segment.kill(why);
            }
            lose(frame, why);
        }
    }

    void saved() {
        if (published) {
            published = false;
            putOff = false;
            hasWoken = false;
        }
    }

    // The tasks that the frame gives out

    /** The call may start a parallel stream. */
    public static void fork(Frame frame) {
        inflate(frame).takesSteps = true;
        lead(frame);
    }

    /** Other threads may be bound to the call from now on; see {@link StreamStep}. */
    public static void lead(Frame frame) {
        FrameTasks part = inflate(frame);
        if (part.workers == null) {
            part.workers = new StreamWorkers();
            FrameReports.forked(frame);
        }
    }

    /** The call has work to do at its end, so it must not leave its node. No frame with this part does. */
    public static void stay(Frame frame) {
        var _ = inflate(frame);
    }

    /** Whether the steps of the call's parallel streams may still leave their saves to it. */
    public boolean hasForked() {
        return takesSteps;
    }

    /** The call is about to return, so the steps of its parallel streams must save for themselves. Under the lock. */
    public static void refuseSteps(Frame frame) {
        inflate(frame).takesSteps = false;
    }

    /** The call gives out a task that may hold parts of the state. Returns how many it has given. */
    public static int countTask(Frame frame) {
        return ++inflate(frame).given;
    }
}
