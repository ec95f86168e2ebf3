package dev.weft.objects.task;

import dev.weft.objects.barrier.KeptCopies;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Constructions;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.thread.api.Threads;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameTasks;
import dev.weft.thread.state.Lineage;
import dev.weft.thread.state.Standing;
import dev.weft.thread.state.StreamStep;
import dev.weft.thread.state.StreamWorkers;
import dev.weft.thread.state.TaskGroup;
import dev.weft.thread.state.TaskGroup.Ties;
import dev.weft.thread.state.TaskWaiters;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Whom a task works for: its owner, and the holds that it stems from. {@link TaskRun} runs it. */
final class TaskScope {
    static final TaskScope FOR_NOBODY = new TaskScope(null, Ties.NONE, 0);
    static final TaskScope STEP_FOR_NOBODY = FOR_NOBODY.asStep(Lineage.NONE);

    /** Each claim is a pass over the state. A call that hands parts to more tasks has the later ones enter at once. */
    private static final int MOST_CLAIMS_BY_ONE_CALL = 16;

    /** The task owner: the body whose code gave the task to another thread. The task may change its parts. */
    final @Nullable Identity owner;

    final Ties ties;

    /** The owner's fields whose parts the task may have from its start. If there are any, it enters a frame at once. */
    final long borrowed;

    /** Whether those parts were claimed first, so that the write barrier sees each change that woven code makes to them. */
    final boolean borrowedAreClaimed;

    /** For a function of a parallel stream: the frame that waits for it. */
    final @Nullable Frame waiting;

    /** For such a function: the frame whose stream it belongs to, even if a step that has no frame has given it out. */
    final @Nullable Frame stream;

    /** Whose work it is. Null for code that is the running thread's own. */
    @Nullable
    Lineage lineage = Lineage.NONE;

    @Nullable
    TaskWaiters waiters;

    /** The frame that keeps the task's future. The task fails with that one's call. */
    @Nullable
    Frame awaiter;

    /** The owner's parts and locks that the task refers to. If there are any, it enters a frame at once. */
    List<Object> handed = List.of();

    /** Whether no future takes the task's error, as for a thread's. */
    boolean endsUnheard;

    /** Whether it is a function of a stream. */
    boolean isStep;

    /** Null unless the task is a scratch copy's own code. */
    @Nullable
    ScratchCopy scratch;

    /** The copies that a kept callback has handed the task, which may no more change them than that callback. */
    private List<Object> keptCopies = List.of();

    /** Whether the owner's parts are claimed. A stream puts that off, since it may never leave the thread that began it. */
    private volatile boolean claimed;

    private TaskScope(@Nullable Identity owner, Ties ties, long borrowed) {
        this(owner, ties, borrowed, false, null, null);
    }

    private TaskScope(
            @Nullable Identity owner,
            Ties ties,
            long borrowed,
            boolean borrowedAreClaimed,
            @Nullable Frame waiting,
            @Nullable Frame stream) {
        this.borrowedAreClaimed = borrowedAreClaimed;
        this.owner = owner;
        this.ties = ties;
        this.borrowed = borrowed;
        this.waiting = waiting;
        this.stream = stream;
        this.claimed = waiting == null;
    }

    /**
     * For a task that the calling thread starts.
     *
     * @param captured the changeable objects that the task refers to
     */
    static TaskScope ofTask(@Nullable Frame frame, Ties ties, List<Object> captured) {
        if (frame == null) {
            return outsideFrames(ties);
        }
        Identity owner = Constructions.identityIn(frame);
        long borrowed = !captured.isEmpty() && frame.hasBody() ? frame.held() : 0;
        boolean claims =
                borrowed != 0 && (!anyIsClaimed(captured) || FrameTasks.countTask(frame) <= MOST_CLAIMS_BY_ONE_CALL);
        if (claims) {
            Parts.claimNew(owner);
            // A task that is handed a part has a frame from start to end, so that comparing finds even unwoven changes.
            borrowed = anyIsClaimed(captured) ? borrowed : 0;
        }
        TaskScope scope = new TaskScope(owner, ties, borrowed, claims, null, null);
        if (!captured.isEmpty() && frame.hasBody()) {
            scope.handed = HandedParts.among(captured, owner, borrowed != 0);
        }
        return scope;
    }

    /** Null unless a scratch copy's own code gives the task out. What a class starts for itself serves everybody. */
    static @Nullable TaskScope maybeOfScratch() {
        ScratchCopy copy = ScratchCopy.current();
        if (copy == null || ClassInits.isRunning(Thread.currentThread())) {
            return null;
        }
        TaskScope scope = new TaskScope(null, Ties.NONE, 0);
        scope.scratch = copy;
        return scope;
    }

    private static boolean anyIsClaimed(List<Object> objects) {
        for (Object object : objects) {
            if (Parts.isClaimed(object)) {
                return true;
            }
        }
        return false;
    }

    /** For a function of a stream, which counts as the calling thread's own code. Null unless the stream may be parallel. */
    static @Nullable TaskScope ofStep(Threads threads) {
        TaskScope ofScratch = maybeOfScratch();
        if (ofScratch != null) {
            return ofScratch.asStep(Lineage.here());
        }
        Frame frame = threads.frame();
        if (frame != null ? !(frame.tasks().hasForked() && frame.hasBody()) : !TaskRun.current().forked) {
            return null;
        }
        Ties ties = new Ties(threads.groupsForTask(true), TaskGroup.current().startedBy());
        Frame stream = frame != null ? frame : StreamStep.waiting();
        Lineage lineage = Lineage.here();
        if (stream == null) {
            TaskScope scope = outsideFrames(ties);
            return scope == FOR_NOBODY && lineage.isNone() ? STEP_FOR_NOBODY : scope.asStep(lineage);
        }
        Identity owner = frame != null ? Constructions.identityIn(frame) : TaskRun.current().scope.owner;
        return new TaskScope(owner, ties, 0, false, frame, ClassInits.isRunning(Thread.currentThread()) ? null : stream)
                .asStep(lineage);
    }

    private static TaskScope outsideFrames(Ties ties) {
        Identity owner = TaskRun.current().scope.owner;
        return owner == null && ties.isEmpty() ? FOR_NOBODY : new TaskScope(owner, ties, 0);
    }

    private TaskScope asStep(Lineage giver) {
        TaskScope scope = tiedTo(ties);
        scope.lineage = giver;
        scope.isStep = true;
        return scope;
    }

    /** The same, for a task that the calling thread gives out from that frame. */
    TaskScope givenBy(@Nullable Frame frame, boolean unheard) {
        Lineage giver = Lineage.here();
        if (this == FOR_NOBODY && giver.isNone()) {
            return this;
        }
        TaskScope scope = stemmingFrom(giver);
        scope.waiters = TaskWaiters.of(
                frame, frame == null || frame.tasks().isVisiting() ? TaskRun.current().scope.waiters : null);
        scope.endsUnheard = unheard;
        return scope;
    }

    /** The same, for a task whose future the calling thread keeps. What a failed call gives out is its clean-up, and goes on. */
    TaskScope awaitedBy(@Nullable Frame frame) {
        Frame leader = frame == null || (frame.tasks().isVisiting() && StreamStep.leader() != null)
                ? StreamStep.leader()
                : FrameTasks.callOf(frame);
        if (leader == null || leader.segment == null || (frame != null && frame.isDead())) {
            return this;
        }
        FrameTasks.lead(leader);
        TaskScope scope = tiedTo(ties);
        scope.awaiter = leader;
        return scope;
    }

    /** The same, but for no hold, no transaction and no waiter. It is the own code of whichever thread runs it. */
    TaskScope outsideHolds() {
        return new TaskScope(owner, ties.withoutHolds(), borrowed)
                .with(keptCopies)
                .stemmingFrom(null);
    }

    TaskScope stemmingFrom(@Nullable Lineage other) {
        TaskScope scope = tiedTo(ties);
        scope.lineage = other;
        return scope;
    }

    /** A copy with these ties. */
    TaskScope tiedTo(Ties others) {
        TaskScope scope = new TaskScope(owner, others, borrowed, borrowedAreClaimed, waiting, stream);
        scope.keptCopies = keptCopies;
        scope.lineage = lineage;
        scope.waiters = waiters;
        scope.awaiter = awaiter;
        scope.endsUnheard = endsUnheard;
        scope.isStep = isStep;
        scope.handed = handed;
        scope.scratch = scratch;
        return scope;
    }

    /** Settles whose work the run is that the calling thread begins. Returns what to give {@link Standing#end}. */
    @Nullable
    Standing stand() {
        return lineage == null ? null : isStep ? Standing.beginStep(lineage) : Standing.begin(lineage, ties);
    }

    /** The same, for a task that has these copies from a kept callback. */
    TaskScope with(List<Object> copies) {
        if (copies.isEmpty()) {
            return this;
        }
        TaskScope scope = tiedTo(ties);
        scope.keptCopies = copies;
        return scope;
    }

    /** Guards those copies on the calling thread, until that runs the result. Null if there are none. */
    @Nullable
    Runnable guardKeptCopies() {
        return keptCopies.isEmpty() ? null : KeptCopies.borrow(List.of(), keptCopies);
    }

    boolean beginsInAFrame() {
        return borrowed != 0 || !handed.isEmpty();
    }

    boolean isOfTransaction() {
        return lineage != null && lineage.transaction() != null;
    }

    boolean isUndone() {
        return isOfTransaction() || ties.all().anyMatch(TaskGroup::isUndone);
    }

    /** Comes before the task runs on another thread than the one that gave it out. */
    void claimParts() {
        if (!claimed && owner != null) {
            Parts.claimNew(owner); // threads that begin together each do it
            claimed = true;
            if (waiting != null) {
                StreamWorkers.markClaimed(waiting);
            }
        }
    }
}
