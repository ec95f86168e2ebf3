package dev.weft.objects;

import dev.weft.thread.Frame;
import dev.weft.thread.TaskGroup;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Whom a task works for: the body that gave it, and the holds that it belongs to.
 *
 * <p>A task begins in no frame, so one that only computes holds no object in place. When it is about to change a part of
 * the giver's state, {@link Parts} has it enter a frame there, in which it stays until it ends. From then on it is stopped
 * for snapshots, and saved or undone, as a call is.
 */
final class Errand {
    static final Errand FOR_NOBODY = new Errand(null, List.of(), 0, null);

    private static final ThreadLocal<@Nullable Run> CURRENT = new ThreadLocal<>();

    /** Each is a pass over the state. A call that gives out more has its later tasks enter at once. */
    private static final int MOST_CLAIMS_BY_ONE_CALL = 16;

    /** Spares a process without tasks the look-ups. Whoever runs a task sets it. */
    private static boolean any;

    private final @Nullable Identity giver;
    private final List<TaskGroup> groups;

    /** The fields into which it may lead by parts that have no claim. If there are any, it enters at once. */
    private final long unclaimed;

    /** For a function of a parallel stream: the frame that waits for it. */
    private final @Nullable Frame waiting;

    /** Whether the giver's parts are claimed. A stream puts that off, since it may never leave the giver's thread. */
    private volatile boolean claimed;

    interface Work {
        @Nullable
        Object run() throws Throwable;
    }

    /** One run of a task, on one thread. */
    private static final class Run {
        final Object task;
        final Errand errand;

        @Nullable
        Frame frame;

        boolean forked;

        Run(Object task, Errand errand) {
            this.task = task;
            this.errand = errand;
        }
    }

    private Errand(@Nullable Identity giver, List<TaskGroup> groups, long unclaimed, @Nullable Frame waiting) {
        this.giver = giver;
        this.groups = groups;
        this.unclaimed = unclaimed;
        this.waiting = waiting;
        this.claimed = waiting == null;
    }

    /** For a task that the calling thread starts. Null if that thread works for nobody. */
    static @Nullable Errand ofTask(ObjectSpace space, boolean holdsParts) {
        Frame frame = space.threads.frame();
        List<TaskGroup> groups = space.threads.groupsForTask(holdsParts);
        if (frame == null) {
            Run run = current();
            Identity giver = run == null ? null : run.errand.giver;
            return giver == null && groups.isEmpty() ? null : new Errand(giver, groups, 0, null);
        }
        Identity giver = Bodies.identityIn(frame);
        long unclaimed = holdsParts && frame.hasBody() ? frame.held() : 0;
        if (unclaimed != 0 && frame.countTask() <= MOST_CLAIMS_BY_ONE_CALL) {
            Parts.claimNew(giver);
            unclaimed = 0;
        }
        return new Errand(giver, groups, unclaimed, null);
    }

    /** For a function of a stream. Null unless that may be parallel, and the calling thread works for somebody. */
    static @Nullable Errand ofStep(ObjectSpace space) {
        Frame frame = space.threads.frame();
        if (frame != null) {
            return frame.hasForked() && frame.hasBody()
                    ? new Errand(Bodies.identityIn(frame), space.threads.groupsForTask(true), 0, frame)
                    : null;
        }
        Run run = current();
        return run == null || run.errand == FOR_NOBODY ? ofTask(space, false) : run.forked ? run.errand : null;
    }

    /** The calling code may start a parallel stream. */
    static void fork() {
        Frame frame = ObjectSpace.frame();
        if (frame != null) {
            frame.fork();
        }
        Run run = current();
        if (run != null) {
            run.forked = true;
        }
    }

    private static @Nullable Run current() {
        return any ? CURRENT.get() : null;
    }

    boolean isUndone() {
        return groups.stream().anyMatch(TaskGroup::isUndone);
    }

    static boolean isRunning(Object task) {
        Run run = current();
        return run != null && run.task == task;
    }

    @Nullable
    Object run(Object task, Work work) throws Throwable {
        if (waiting != null && waiting.running == Thread.currentThread()) {
            return work.run();
        }
        if (!claimed) {
            Parts.claimNew(Objects.requireNonNull(giver)); // threads that begin together each do it
            claimed = true;
        }
        if (!any) {
            any = true;
        }
        Run outer = CURRENT.get();
        Run run = new Run(task, this);
        CURRENT.set(run);
        List<TaskGroup> outerGroups = TaskGroup.join(groups);
        try {
            if (unclaimed != 0 && Hooks.frameIn(giver) == null) {
                enter(run);
            }
            return work.run();
        } finally {
            end(run, outer, outerGroups); // it may throw the very error that is under way, which cannot suppress itself
        }
    }

    private void end(Run run, @Nullable Run outer, List<TaskGroup> outerGroups) {
        try {
            if (run.frame != null) {
                ObjectSpace.current().calls.leave(Objects.requireNonNull(giver), run.frame);
            }
        } finally {
            CURRENT.set(outer);
            TaskGroup.join(outerGroups);
        }
    }

    private boolean enter(Run run) {
        run.frame = ObjectSpace.current().calls.enter(Objects.requireNonNull(giver));
        if (run.frame != null) {
            run.frame.borrow(unclaimed);
            if (run.forked) {
                run.frame.fork();
            }
        }
        return run.frame != null;
    }

    /** Puts the calling thread into a frame of the body, if it runs a task of that body and is in no call. */
    static boolean enterIfFor(Identity body) {
        Run run = current();
        return run != null
                && run.frame == null
                && run.errand.giver == body
                && ObjectSpace.frame() == null
                && ObjectSpace.current().threads.isOutside()
                && run.errand.enter(run);
    }

    /** The frame that waits for the calling thread, if that runs a function of a parallel stream. */
    static @Nullable Frame waiting() {
        Run run = current();
        return run == null ? null : run.errand.waiting;
    }
}
