package dev.weft.thread;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that a holder has started during one hold. Their frames in the object count as the holder's.
 *
 * <pre>
 * OPEN -> RELEASED  the release's snapshot has all that they did. They go on as calls without the monitor.
 * OPEN -> UNDONE    those in the object fail and may change nothing more, and none may enter it again.
 * </pre>
 */
public final class TaskGroup {
    enum State {
        OPEN,
        RELEASED,
        UNDONE
    }

    /** It belongs to the Java thread, which may outlive its logical thread. */
    private static final ThreadLocal<List<TaskGroup>> CURRENT = ThreadLocal.withInitial(List::of);

    /** Spares a process without such tasks the look-ups. Whoever runs a task has seen it set. */
    private static boolean any;

    private final Ref ref;

    /** Changed under the lock. */
    volatile State state = State.OPEN;

    private TaskGroup(Ref ref) {
        this.ref = ref;
    }

    /** The groups that a task joins if the calling thread starts it now. The strand is that thread's, if it has one. */
    static List<TaskGroup> forNewTask(@Nullable Strand strand, boolean joinsConstructor) {
        List<TaskGroup> groups = new ArrayList<>(current());
        groups.removeIf(group -> group.state == State.RELEASED);
        if (strand != null && (strand.held != null || strand.frame != null)) {
            try (var _ = strand.site.loop.lock()) {
                for (Cell cell = strand.held; cell != null; cell = cell.heldBelow) {
                    groups.add(of(cell));
                }
                if (joinsConstructor && strand.frame != null && strand.frame.cell.maker == strand) {
                    groups.add(of(strand.frame.cell)); // a constructor is a hold that ends with the first save
                }
            }
        }
        return groups;
    }

    private static TaskGroup of(Cell cell) {
        any = true;
        if (cell.tasks == null) {
            cell.tasks = new TaskGroup(cell.ref);
        }
        return cell.tasks;
    }

    /** Makes the calling thread a member of these groups only, and returns those that it was in. */
    public static List<TaskGroup> join(List<TaskGroup> groups) {
        List<TaskGroup> before = CURRENT.get();
        CURRENT.set(groups);
        return before;
    }

    private static List<TaskGroup> current() {
        return any ? CURRENT.get() : List.of();
    }

    /** The open group of the cell, if the calling thread is in it. */
    static @Nullable TaskGroup joinedIn(Cell cell) {
        TaskGroup group = cell.tasks;
        return group != null && current().contains(group) ? group : null;
    }

    /** Comes before the calling thread uses the object. */
    static void refuseIfUndone(Ref ref) {
        if (any) {
            for (TaskGroup group : CURRENT.get()) {
                if (group.state == State.UNDONE && group.ref.equals(ref)) {
                    throw group.refusal();
                }
            }
        }
    }

    RefusedError refusal() {
        return new RefusedError("This task was started under the monitor of " + ref + ", and that hold has been undone,"
                + " so the task may no longer use the object. Start it again, or start it after the release.");
    }

    /** Ends the cell's group, if it has one. Under the lock. */
    static void end(Cell cell, State outcome) {
        if (cell.tasks != null) {
            cell.tasks.state = outcome;
            cell.tasks = null;
        }
    }
}
