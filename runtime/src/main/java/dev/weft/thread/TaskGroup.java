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

    /** Spares a process without such tasks the look-ups. Whoever joins a group sets it. */
    private static boolean any;

    private final Ref ref;

    volatile State state = State.OPEN;

    /** Null in the object's own process. */
    final RemoteHold.@Nullable Name remote;

    TaskGroup(Ref ref, RemoteHold.@Nullable Name remote) {
        this.ref = ref;
        this.remote = remote;
    }

    boolean isOpen() {
        return state == State.OPEN && !hasDeadHolder();
    }

    public boolean isUndone() {
        State now = state;
        return now == State.UNDONE || (now == State.OPEN && hasDeadHolder());
    }

    private boolean hasDeadHolder() {
        return remote != null && remote.holder().death != null;
    }

    /** The groups that a task joins if the calling thread starts it now. The strand is that thread's, if it has one. */
    static List<TaskGroup> forNewTask(@Nullable Strand strand, boolean joinsConstructor) {
        if (ClassInits.isRunning(Thread.currentThread())) {
            return List.of(); // what a class starts for itself belongs to no hold that happened to load it
        }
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
        for (RemoteHold hold = strand == null ? null : strand.remoteHolds; hold != null; hold = hold.outer) {
            groups.add(hold.tasks());
        }
        return groups;
    }

    /** Under the lock. */
    static TaskGroup of(Cell cell) {
        if (cell.tasks == null) {
            cell.tasks = new TaskGroup(cell.ref, null);
        }
        return cell.tasks;
    }

    /** Makes the calling thread a member of these groups only, and returns those that it was in. */
    public static List<TaskGroup> join(List<TaskGroup> groups) {
        if (!any && !groups.isEmpty()) {
            any = true;
        }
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

    /** The calling thread's open group for an object on another member, if it has one. */
    static @Nullable TaskGroup joinedElsewhere(Ref ref) {
        if (!any) {
            return null;
        }
        for (TaskGroup group : CURRENT.get()) {
            if (group.remote != null && group.isOpen() && group.ref.equals(ref)) {
                return group;
            }
        }
        return null;
    }

    /** Comes before the calling thread uses the object. */
    static void refuseIfUndone(Ref ref) {
        if (any) {
            for (TaskGroup group : CURRENT.get()) {
                if (group.isUndone() && group.ref.equals(ref)) {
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
