package dev.weft.objects.task;

import dev.weft.Action;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Constructions;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameTasks;
import dev.weft.thread.state.Standing;
import dev.weft.thread.state.StreamStep;
import dev.weft.thread.state.TaskGroup;
import dev.weft.thread.state.TaskGroup.Ties;
import dev.weft.thread.state.TaskWaiters;
import org.jspecify.annotations.Nullable;

/**
 * One run of a task on one thread. A thread's runs nest, and the lowest stands for the thread's own code. They are used
 * again, since each element of a parallel stream is one.
 *
 * <p>Unless it was handed a part, a run begins in no frame, so one that only computes holds no object in place. When it is about
 * to change a part of its owner's state, {@link Parts} has it enter a frame there, in which it stays until it ends. From then
 * on it is stopped for snapshots, and saved, as a call is.
 *
 * <p>Invariant: a run never writes in a frame that belongs to another hold than it does.
 */
final class TaskRun {
    private static final ThreadLocal<TaskRun> LOWEST = ThreadLocal.withInitial(() -> new TaskRun(null));

    static {
        Parts.admitTasksBy(TaskRun::enterIfFor);
    }

    private final TaskGroup.Member member;
    private final TaskRun lowest;
    private final TaskRun outer;
    private @Nullable TaskRun inner;

    /** In the lowest run: the one that is under way. */
    private TaskRun top = this;

    TaskScope scope = TaskScope.FOR_NOBODY;

    @Nullable
    Object task;

    /** Whether its code may have started a parallel stream. */
    boolean forked;

    /** Whether, since it last saved, its code has made a call that may change a part with no barrier, as a native one may. */
    boolean changesUnseen;

    private Ties outerTies = Ties.NONE;
    private @Nullable StreamStep step;
    private @Nullable ScratchCopy outerScratch;
    private @Nullable Standing standing;

    /** Null unless what it was handed belongs to a body that has gone. */
    @Nullable
    HandedParts leftBehind;

    private @Nullable Standing guarded;

    /** The last frame that its code has left. */
    private @Nullable Frame left;

    private @Nullable Runnable endOfGuard;

    /** The frame that it has entered, and that frame's body. */
    private @Nullable Frame frame;

    private @Nullable Identity body;

    private TaskRun(@Nullable TaskRun outer) {
        this.member = outer == null ? TaskGroup.member() : outer.member;
        this.lowest = outer == null ? this : outer.lowest;
        this.outer = outer == null ? this : outer;
    }

    static TaskRun current() {
        return LOWEST.get().top;
    }

    boolean isInOpenHold() {
        return member.isInOpenHold();
    }

    boolean hasTies() {
        return !member.ties().isEmpty();
    }

    /** Whether it has this frame only since it was handed a part, and has changed nothing that is unsaved. */
    boolean onlyReadsIn(Frame current) {
        return current == frame
                && scope.borrowed != 0
                && scope.borrowedAreClaimed
                && !changesUnseen
                && current.hasOnlyOldMarks();
    }

    void saved(Frame current) {
        changesUnseen &= current != frame;
    }

    /** Begins a run within this one. The caller must {@link #end} what it returns. */
    TaskRun begin(TaskScope next, Object work) {
        next.claimParts();
        if (inner == null) {
            inner = new TaskRun(this);
        }
        TaskRun run = inner;
        run.scope = next;
        run.task = work;
        run.outerTies = member.ties();
        member.setTies(next.ties);
        lowest.top = run;
        run.standing = next.stand();
        run.endOfGuard = next.guardKeptCopies();
        run.outerScratch = ScratchCopy.current();
        boolean isThreadsOwn = next.lineage == null;
        if (!isThreadsOwn) {
            var _ = ScratchCopy.switchTo(null); // a stranger's task may enter its object
        }
        Frame around = CurrentThreads.frame();
        // A function may have been kept from an earlier call, so the JDK's piece or the thread's own frame knows
        // better.
        // A call that runs the task, as by completing a future, is not to fail with its awaiter.
        if (next.awaiter != null
                && (around == null || (around.tasks().isVisiting() && around.segment != next.awaiter.segment))) {
            run.step = StreamStep.beginAwaited(next.awaiter);
        } else if (next.stream == null || (around == null && StreamStep.waiting() == null)) {
            run.step = StreamStep.begin(next.stream);
        }
        if (around != null || next.beginsInAFrame()) {
            run.enterAtOnce(around);
        }
        if (!isThreadsOwn) {
            var _ = ScratchCopy.switchTo(next.scratch);
        }
        return run;
    }

    private void enterAtOnce(@Nullable Frame around) {
        try {
            if (scope.beginsInAFrame() && scope.owner != null && scope.owner.frame() == null) {
                if (!enter(scope.owner) && !scope.handed.isEmpty()) {
                    leftBehind = new HandedParts(scope.owner.ref, scope.handed);
                    guarded = Standing.guard(leftBehind::refuseUseOf);
                }
            } else if (around != null
                    && (!member.mayUse(around) || isForAnotherCallThan(around) || isStrangerTo(around))) {
                enter(Constructions.identityIn(around));
            }
        } catch (Throwable e) {
            end(true);
            throw e;
        }
    }

    private static boolean isStrangerTo(Frame around) {
        return around.hasBody() && !around.tasks().isStranger() && Standing.isStrangerToHoldOf(around);
    }

    /** Its future completes when it ends, so its writes cannot wait for the save of the call that happens to run it. A dead call saves nothing. */
    private boolean isForAnotherCallThan(Frame around) {
        TaskWaiters own = scope.waiters;
        TaskWaiters others = outer.scope.waiters;
        return own != null
                && own.call() != around
                && (others == null || others.call() != own.call())
                && own.giver().resident == around.resident
                && (around.savesForItself() || around.isDead());
    }

    void left(Frame visit) {
        if (scope.endsUnheard) {
            left = visit;
        }
    }

    /** Runs a transaction's body. A frame that the write barrier begins in it ends with it, so that the transaction has its changes. */
    <V extends @Nullable Object, X extends Exception> V runBody(Action<V, X> body) throws X {
        if (frame != null || scope.owner == null) {
            return body.run();
        }
        try {
            return body.run();
        } finally {
            leaveFrame();
        }
    }

    private void leaveFrame() {
        try {
            if (frame != null && body != null) {
                BodyFrames.leave(CurrentThreads.require(), body, frame);
            }
        } finally {
            frame = null;
            body = null;
        }
    }

    /** It may throw the very error that is under way, so it is no resource. */
    void end(boolean threw) {
        boolean fails = true;
        try {
            leaveFrame();
            fails = threw;
        } finally {
            if (fails && left != null) {
                FrameTasks.failWaitersIfLost(left);
            }
            left = null;
            leftBehind = null;
            Standing.end(guarded);
            guarded = null;
            Standing.end(standing);
            standing = null;
            lowest.top = outer;
            var _ = ScratchCopy.switchTo(outerScratch);
            outerScratch = null;
            StreamStep.end(step);
            step = null;
            if (endOfGuard != null) {
                endOfGuard.run();
                endOfGuard = null;
            }
            member.setTies(outerTies);
            scope = TaskScope.FOR_NOBODY;
            task = null;
            forked = false;
            changesUnseen = false;
        }
    }

    private boolean enter(Identity target) {
        Frame entered = BodyFrames.enter(CurrentThreads.require(), target);
        if (entered == null) {
            return false;
        }
        frame = entered;
        body = target;
        entered.borrow(target == scope.owner ? scope.borrowed : 0);
        if (forked) {
            FrameTasks.fork(entered);
        }
        return true;
    }

    /** Puts the calling thread into a frame of the body, if it runs a task of that body and is in no call. */
    private static boolean enterIfFor(Identity body) {
        TaskRun run = current();
        return run.frame == null
                && run.scope.owner == body
                && CurrentThreads.frame() == null
                && CurrentThreads.require().isOutside()
                && run.enter(body);
    }

    /** The calling code may start a parallel stream. */
    static void fork() {
        Frame frame = CurrentThreads.frame();
        if (frame != null) {
            FrameTasks.fork(frame);
        }
        current().forked = true;
    }
}
