package dev.weft.thread.state;

import dev.weft.RefusedError;
import dev.weft.loop.SpinLock;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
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
    public enum State {
        OPEN,
        RELEASED,
        UNDONE
    }

    /** Which hold on another member a group belongs to. {@code holder} is null where a task's call is only relayed. */
    public record Name(
            ThreadId thread, long token, @Nullable ThreadSegment holder) {}

    /** It belongs to the Java thread, which may outlive its logical thread. */
    private static final ThreadLocal<Member> MEMBERS = ThreadLocal.withInitial(Member::new);

    private static final SpinLock COUNTING = new SpinLock();

    /** Spares a process without such tasks the look-ups. Whoever joins a group sets it. */
    private static boolean any;

    /**
     * How many groups that tasks of this process may be in are open. A group is counted before its first task starts.
     */
    private static int open;

    public final Ref ref;

    volatile State state = State.OPEN;

    /** Null in the object's own process. */
    public final @Nullable Name remote;

    /** A maker's tasks are in no hold. No task leaves their group, since it would then wait for the maker's end. */
    private final boolean constructs;

    /** One Java thread's groups. */
    public static final class Member {
        private List<TaskGroup> groups = List.of();

        /** The holds whose undoing stops it. */
        public List<TaskGroup> startedBy = List.of();

        public void startedBy(List<TaskGroup> holds) {
            if (!any && !holds.isEmpty()) {
                any = true;
            }
            startedBy = holds;
        }

        public List<TaskGroup> groups() {
            return groups;
        }

        public void join(List<TaskGroup> next) {
            if (!any && !next.isEmpty()) {
                any = true;
            }
            groups = next;
        }

        public boolean isInOpenHold() {
            for (int i = 0; i < groups.size(); i++) {
                if (groups.get(i).state == State.OPEN && !groups.get(i).constructs) {
                    return true;
                }
            }
            return false;
        }

        /** Whether what it writes in this frame of its thread would be saved or undone as its own writes are. */
        public boolean mayUse(Frame frame) {
            ResidentObject resident = frame.resident;
            if (resident == null || resident.holder == frame.segment || resident.maker == frame.segment) {
                return true;
            }
            for (int i = 0; i < groups.size(); i++) {
                TaskGroup group = groups.get(i);
                boolean counts = group.constructs ? group.state == State.UNDONE : group.state != State.RELEASED;
                if (group.remote == null && counts && group.ref.equals(resident.ref)) {
                    return group == frame.group;
                }
            }
            return frame.group == null || frame.group.state == State.RELEASED;
        }
    }

    TaskGroup(Ref ref, @Nullable Name remote, boolean constructs) {
        this.ref = ref;
        this.remote = remote;
        this.constructs = constructs;
        if (!isRelayed()) {
            count(1);
        }
    }

    /** A group that has come with a call, as its caller last knew it. */
    public static TaskGroup relayed(Ref ref, Name name, boolean undone) {
        TaskGroup group = new TaskGroup(ref, name, false);
        group.state = undone ? State.UNDONE : State.OPEN;
        return group;
    }

    private static void count(int change) {
        try (var _ = COUNTING.lock()) {
            open += change;
        }
    }

    /** For whoever decides how the hold ends. */
    void become(State outcome) {
        if (state == State.OPEN && outcome != State.OPEN) {
            state = outcome;
            count(-1);
        }
    }

    public static boolean anyOpen() {
        return open != 0;
    }

    /** False only if the calling thread is in no group. */
    public static boolean anyJoined() {
        return any;
    }

    public static Member member() {
        return MEMBERS.get();
    }

    public static List<TaskGroup> constructions(List<TaskGroup> groups) {
        return groups.stream().filter(group -> group.constructs).toList();
    }

    /** Whether it came with a call, and lasts here only as long as that does. */
    public boolean isRelayed() {
        return remote != null && remote.holder() == null;
    }

    /** Runs a call that has come from a task of those groups. */
    public static byte[] serve(List<TaskGroup> groups, Supplier<byte[]> call) {
        Member member = member();
        List<TaskGroup> before = member.groups;
        member.join(groups);
        count(1);
        try {
            return call.get();
        } finally {
            count(-1);
            member.groups = before;
        }
    }

    /** Whether it is a hold's that has not been released. Its tasks' calls then name it. */
    public boolean isUnreleased() {
        return !constructs && state != State.RELEASED;
    }

    public boolean isOpen() {
        return state == State.OPEN && !hasDeadHolder();
    }

    public boolean isUndone() {
        State now = state;
        return now == State.UNDONE || (now == State.OPEN && hasDeadHolder());
    }

    private boolean hasDeadHolder() {
        ThreadSegment holder = remote == null ? null : remote.holder();
        return holder != null && holder.death != null;
    }

    /** The calling thread's groups that a new task inherits, and those of the monitors that it holds here. */
    public static List<TaskGroup> forNewTask(@Nullable ThreadSegment segment, boolean joinsConstructor) {
        List<TaskGroup> groups = new ArrayList<>(current());
        groups.removeIf(group -> group.state == State.RELEASED || group.isRelayed());
        if (segment != null && (segment.monitors.held != null || segment.frame != null)) {
            try (var _ = segment.loop().lock()) {
                for (ResidentObject resident = segment.monitors.held; resident != null; resident = resident.heldBelow) {
                    groups.add(of(resident));
                }
                ResidentObject here = segment.frame == null ? null : segment.frame.resident;
                if (here != null && here.maker == segment && (joinsConstructor || here.holder == segment)) {
                    here.helpers = here.helpers == null ? new TaskGroup(here.ref, null, true) : here.helpers;
                    groups.add(here.helpers);
                } else if (here != null && here.maker == segment) {
                    here.makersTasks =
                            here.makersTasks == null ? new TaskGroup(here.ref, null, true) : here.makersTasks;
                    groups.add(here.makersTasks);
                }
            }
        }
        return groups;
    }

    /** Under the lock. */
    public static TaskGroup of(ResidentObject resident) {
        if (resident.tasks == null) {
            resident.tasks = new TaskGroup(resident.ref, null, false);
        }
        return resident.tasks;
    }

    /** The calling thread's groups. */
    public static List<TaskGroup> current() {
        return any ? member().groups : List.of();
    }

    /** The open group of the object, if the calling thread is in it. */
    public static @Nullable TaskGroup joinedIn(ResidentObject resident) {
        TaskGroup group = resident.tasks;
        return group != null && current().contains(group) ? group : null;
    }

    /** Whether the calling thread is a task of the object's maker, and none of its helpers. */
    public static boolean isMakersTask(ResidentObject resident) {
        return resident.makersTasks != null && current().contains(resident.makersTasks);
    }

    /** Whether the calling thread is a task of the object's maker that may hold parts of the body. */
    public static boolean helpsToMake(ResidentObject resident) {
        return resident.helpers != null && current().contains(resident.helpers);
    }

    /** Comes before the calling thread uses the object. */
    public static void refuseIfUndone(Ref ref) {
        if (any) {
            for (TaskGroup group : member().startedBy) {
                if (group.isUndone() && group.ref.equals(ref)) {
                    throw group.refusal();
                }
            }
            for (TaskGroup group : current()) {
                if (group.isUndone() && group.ref.equals(ref)) {
                    throw group.refusal();
                }
            }
        }
    }

    /** For the calling thread to throw. */
    public RefusedError refusal() {
        return new RefusedError("This task was started under the monitor of " + ref + ", and that hold has been undone,"
                + " so the task may no longer use the object. Start it again, or start it after the release.");
    }

    /** Ends the object's group, if it has one. Under the lock. */
    public static void end(ResidentObject resident, State outcome) {
        if (resident.tasks != null) {
            resident.tasks.become(outcome);
            resident.tasks = null;
        }
    }

    public State state() {
        return state;
    }
}
