package dev.weft.objects.task;

import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Constructions;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.TaskGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Whom a task works for: the body that gave it, and the holds that it belongs to. {@link TaskRun} runs it. */
final class TaskScope {
    static final TaskScope FOR_NOBODY = new TaskScope(null, List.of(), 0, null, List.of());

    private static final int MOST_CLAIMS_BY_ONE_CALL = 16;

    /** The holds that started it. It is no part of them, but their undoing stops it. */
    final List<TaskGroup> startedBy;

    final @Nullable Identity giver;
    final List<TaskGroup> groups;

    /** The fields into which it may lead by parts that have no claim. If there are any, it enters at once. */
    final long unclaimed;

    /** For a function of a parallel stream: the frame that waits for it. */
    final @Nullable Frame waiting;

    /** Whether the giver's parts are claimed. A stream puts that off, since it may never leave the giver's thread. */
    private volatile boolean claimed;

    private TaskScope(
            @Nullable Identity giver,
            List<TaskGroup> groups,
            long unclaimed,
            @Nullable Frame waiting,
            List<TaskGroup> startedBy) {
        this.startedBy = startedBy;
        this.giver = giver;
        this.groups = groups;
        this.unclaimed = unclaimed;
        this.waiting = waiting;
        this.claimed = waiting == null;
    }

    /** For a task that the calling thread starts. */
    static TaskScope ofTask(Threads threads, boolean holdsParts, java.util.function.Supplier<List<Object>> held) {
        Frame frame = threads.frame();
        List<TaskGroup> all = threads.groupsForTask(holdsParts);
        List<TaskGroup> groups = TaskGroup.constructions(all);
        List<TaskGroup> holds = all.stream().filter(TaskGroup::isUnreleased).toList();
        if (frame == null) {
            return outsideFrames(groups, holds);
        }
        Identity giver = Constructions.identityIn(frame);
        long unclaimed = holdsParts && frame.hasBody() ? frame.held() : 0;
        if (unclaimed != 0 && frame.countTask() <= MOST_CLAIMS_BY_ONE_CALL) {
            Parts.claimNew(giver);
            // A task that is given a part is a call from start to end, so that its changes are found by comparing.
            unclaimed = held.get().stream().anyMatch(Parts::isClaimed) ? unclaimed : 0;
        }
        return new TaskScope(giver, groups, unclaimed, null, holds);
    }

    /** For a function of a stream. Null unless that may be parallel. */
    static @Nullable TaskScope ofStep(Threads threads) {
        Frame frame = threads.frame();
        if (frame != null ? !(frame.hasForked() && frame.hasBody()) : !TaskRun.current().forked) {
            return null;
        }
        List<TaskGroup> groups = threads.groupsForTask(true);
        return frame == null
                ? outsideFrames(groups, List.of())
                : new TaskScope(Constructions.identityIn(frame), groups, 0, frame, List.of());
    }

    private static TaskScope outsideFrames(List<TaskGroup> groups, List<TaskGroup> startedBy) {
        Identity giver = TaskRun.current().scope.giver;
        return giver == null && groups.isEmpty() && startedBy.isEmpty()
                ? FOR_NOBODY
                : new TaskScope(giver, groups, 0, null, startedBy);
    }

    /** The same, but for no hold. */
    TaskScope outsideHolds() {
        return new TaskScope(giver, TaskGroup.constructions(groups), unclaimed, null, List.of());
    }

    boolean isUndone() {
        return groups.stream().anyMatch(TaskGroup::isUndone)
                || startedBy.stream().anyMatch(TaskGroup::isUndone);
    }

    /** Comes before it runs on another thread than its giver's. */
    void claimParts() {
        if (!claimed && giver != null) {
            Parts.claimNew(giver); // threads that begin together each do it
            claimed = true;
        }
    }
}
