package dev.weft.objects.task;

import dev.weft.objects.barrier.Parts;
import dev.weft.objects.barrier.PermitHeirs;
import dev.weft.objects.shared.Constructions;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.TaskGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Whom a task works for: the body that gave it, and the holds that it belongs to. {@link TaskRun} runs it. */
final class TaskScope {
    static final TaskScope FOR_NOBODY = new TaskScope(null, List.of(), 0, null, false);

    /** Each is a pass over the state. A call that gives out more has its later tasks enter at once. */
    private static final int MOST_CLAIMS_BY_ONE_CALL = 16;

    final @Nullable Identity giver;
    final List<TaskGroup> groups;

    /** The ID of the Java thread from which it stems by way of tasks of those holds. */
    final long holder;

    /** The fields into which it may lead by parts that have no claim. If there are any, it enters at once. */
    final long unclaimed;

    /** For a function of a parallel stream: the frame that waits for it. */
    final @Nullable Frame waiting;

    /** Whether it may be a worker that runs the functions of other threads. A holder's own stream cannot. */
    final boolean mayServe;

    /** Null unless it may have a permit that a frame has borrowed. */
    final PermitHeirs.@Nullable Heir heir;

    /** Whether it may run more than once, so that the end of a run is not its end. */
    final boolean repeats;

    /** Whether the giver's parts are claimed. A stream puts that off, since it may never leave the giver's thread. */
    private volatile boolean claimed;

    private TaskScope(
            @Nullable Identity giver,
            List<TaskGroup> groups,
            long unclaimed,
            @Nullable Frame waiting,
            boolean mayServe) {
        this.giver = giver;
        this.groups = groups;
        this.holder = groups.isEmpty() ? 0 : TaskRun.current().holder();
        this.unclaimed = unclaimed;
        this.waiting = waiting;
        this.mayServe = mayServe && !groups.isEmpty();
        this.claimed = waiting == null;
        this.heir = null;
        this.repeats = false;
    }

    private TaskScope(TaskScope like, PermitHeirs.@Nullable Heir heir, boolean repeats) {
        this.giver = like.giver;
        this.groups = like.groups;
        this.holder = like.holder;
        this.unclaimed = like.unclaimed;
        this.waiting = like.waiting;
        this.mayServe = like.mayServe;
        this.claimed = like.claimed;
        this.heir = heir;
        this.repeats = repeats;
    }

    TaskScope asHeir(PermitHeirs.@Nullable Heir next, boolean mayRepeat) {
        return next == null ? this : new TaskScope(this, next, mayRepeat);
    }

    /** For a task that the calling thread starts. */
    static TaskScope ofTask(Threads threads, boolean holdsParts) {
        Frame frame = threads.frame();
        List<TaskGroup> groups = threads.groupsForTask(holdsParts);
        if (frame == null) {
            return outsideFrames(groups, true);
        }
        Identity giver = Constructions.identityIn(frame);
        long unclaimed = holdsParts && frame.hasBody() ? frame.held() : 0;
        if (unclaimed != 0 && frame.countTask() <= MOST_CLAIMS_BY_ONE_CALL) {
            Parts.claimNew(giver);
            unclaimed = 0;
        }
        return new TaskScope(giver, groups, unclaimed, null, true);
    }

    /** For a function of a stream. Null unless that may be parallel. */
    static @Nullable TaskScope ofStep(Threads threads) {
        Frame frame = threads.frame();
        if (frame != null ? !(frame.hasForked() && frame.hasBody()) : !TaskRun.current().forked) {
            return null;
        }
        boolean mayServe = TaskRun.current().mayServe();
        List<TaskGroup> groups = threads.groupsForTask(true);
        return frame == null
                ? outsideFrames(groups, mayServe)
                : new TaskScope(Constructions.identityIn(frame), groups, 0, frame, mayServe);
    }

    private static TaskScope outsideFrames(List<TaskGroup> groups, boolean mayServe) {
        Identity giver = TaskRun.current().scope.giver;
        return giver == null && groups.isEmpty() ? FOR_NOBODY : new TaskScope(giver, groups, 0, null, mayServe);
    }

    /** The same, but for no hold. */
    TaskScope outsideHolds() {
        return groups.isEmpty()
                ? this
                : new TaskScope(giver, TaskGroup.constructions(groups), unclaimed, null, false).asHeir(heir, repeats);
    }

    boolean isUndone() {
        return groups.stream().anyMatch(TaskGroup::isUndone);
    }

    /** Comes before it runs on another thread than its giver's. */
    void claimParts() {
        if (!claimed && giver != null) {
            Parts.claimNew(giver); // threads that begin together each do it
            claimed = true;
        }
    }
}
