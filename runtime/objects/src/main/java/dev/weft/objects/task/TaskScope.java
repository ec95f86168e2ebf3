package dev.weft.objects.task;

import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Constructions;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameTasks;
import dev.weft.thread.state.TaskGroup;
import dev.weft.thread.state.TaskGroup.Ties;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Whom a task works for: its owner, and the holds that it stems from. {@link TaskRun} runs it. */
final class TaskScope {
    static final TaskScope FOR_NOBODY = new TaskScope(null, Ties.NONE, 0, null);

    /** Each claim is a pass over the state. A call that gives out more tasks has the later ones enter at once. */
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

    /** Whether the owner's parts are claimed. A stream puts that off, since it may never leave the thread that began it. */
    private volatile boolean claimed;

    private TaskScope(@Nullable Identity owner, Ties ties, long borrowed, @Nullable Frame waiting) {
        this(owner, ties, borrowed, false, waiting);
    }

    private TaskScope(
            @Nullable Identity owner, Ties ties, long borrowed, boolean borrowedAreClaimed, @Nullable Frame waiting) {
        this.borrowedAreClaimed = borrowedAreClaimed;
        this.owner = owner;
        this.ties = ties;
        this.borrowed = borrowed;
        this.waiting = waiting;
        this.claimed = waiting == null;
    }

    /**
     * For a task that the calling thread starts.
     *
     * @param captured the changeable objects that the task refers to
     */
    static TaskScope ofTask(Threads threads, List<Object> captured) {
        Frame frame = threads.frame();
        Ties ties = Ties.ofTask(threads.groupsForTask(!captured.isEmpty()));
        if (frame == null) {
            return outsideFrames(ties);
        }
        Identity owner = Constructions.identityIn(frame);
        long borrowed = !captured.isEmpty() && frame.hasBody() ? frame.held() : 0;
        boolean claims = borrowed != 0 && FrameTasks.countTask(frame) <= MOST_CLAIMS_BY_ONE_CALL;
        if (claims) {
            Parts.claimNew(owner);
            // A task that is handed a part has a frame from start to end, so that comparing finds even unwoven changes.
            borrowed = captured.stream().anyMatch(Parts::isClaimed) ? borrowed : 0;
        }
        return new TaskScope(owner, ties, borrowed, claims, null);
    }

    /** For a function of a stream, which counts as the calling thread's own code. Null unless the stream may be parallel. */
    static @Nullable TaskScope ofStep(Threads threads) {
        Frame frame = threads.frame();
        if (frame != null ? !(frame.tasks().hasForked() && frame.hasBody()) : !TaskRun.current().forked) {
            return null;
        }
        Ties ties = new Ties(threads.groupsForTask(true), TaskGroup.current().startedBy());
        return frame == null ? outsideFrames(ties) : new TaskScope(Constructions.identityIn(frame), ties, 0, frame);
    }

    private static TaskScope outsideFrames(Ties ties) {
        Identity owner = TaskRun.current().scope.owner;
        return owner == null && ties.isEmpty() ? FOR_NOBODY : new TaskScope(owner, ties, 0, null);
    }

    /** The same, but for no hold. */
    TaskScope outsideHolds() {
        return new TaskScope(owner, ties.withoutHolds(), borrowed, null);
    }

    boolean isUndone() {
        return ties.all().anyMatch(TaskGroup::isUndone);
    }

    /** Comes before the task runs on another thread than the one that gave it out. */
    void claimParts() {
        if (!claimed && owner != null) {
            Parts.claimNew(owner); // threads that begin together each do it
            claimed = true;
        }
    }
}
