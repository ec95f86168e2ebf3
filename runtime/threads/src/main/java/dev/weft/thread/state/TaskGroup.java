package dev.weft.thread.state;

import dev.weft.RefusedError;
import dev.weft.loop.SpinLock;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.jvm.ThreadLocals;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The other threads' work that stems from one hold, or from one construction. The steps of the holder's parallel streams
 * <em>join</em> the group: their frames in the object count as the holder's. Any other task is only <em>started by</em> it, and
 * writes without the monitor.
 *
 * <pre>
 * OPEN -> RELEASED  the release's snapshot has all that the steps did. Tasks go on as ordinary threads.
 * OPEN -> UNDONE    the steps and tasks in the object fail, and none may enter it again.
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

    /** Spares a process without such tasks the look-ups. Whoever gets a group sets it. */
    private static boolean any;

    /**
     * How many groups that tasks of this process may be in are open. A group is counted before its first task starts.
     */
    private static int open;

    public final Ref ref;

    volatile State state = State.OPEN;

    /** Null in the object's own process. */
    public final @Nullable Name remote;

    /** A maker's tasks join its group and never leave it, since they would then wait for the maker's end. */
    private final boolean constructs;

    /** The groups that some running code has joined, and those that have only started it. */
    public record Ties(List<TaskGroup> joined, List<TaskGroup> startedBy) {
        public static final Ties NONE = new Ties(List.of(), List.of());

        /** For a task that is started within these groups. */
        public static Ties ofTask(List<TaskGroup> groups) {
            return groups.isEmpty() ? NONE : new Ties(constructions(groups), unreleasedHolds(groups));
        }

        public boolean isEmpty() {
            return joined.isEmpty() && startedBy.isEmpty();
        }

        public Ties withoutHolds() {
            return new Ties(constructions(joined), List.of());
        }

        /** Those that a call must name. */
        public Ties unreleased() {
            return new Ties(unreleasedHolds(joined), unreleasedHolds(startedBy));
        }

        public Stream<TaskGroup> all() {
            return Stream.concat(joined.stream(), startedBy.stream());
        }

        private static List<TaskGroup> constructions(List<TaskGroup> groups) {
            return groups.stream().filter(group -> group.constructs).toList();
        }

        private static List<TaskGroup> unreleasedHolds(List<TaskGroup> groups) {
            return groups.stream()
                    .filter(group -> !group.constructs && group.state != State.RELEASED)
                    .toList();
        }
    }

    /** The ties of the code that one Java thread runs now. */
    public static final class Member {
        private Ties ties = Ties.NONE;

        public Ties ties() {
            return ties;
        }

        public void setTies(Ties next) {
            if (!any && !next.isEmpty()) {
                any = true;
            }
            ties = next;
        }

        public boolean isInOpenHold() {
            List<TaskGroup> groups = ties.joined;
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
            if (resident == null || resident.holder == frame.segment || resident.maker() == frame.segment) {
                return true;
            }
            List<TaskGroup> groups = ties.joined;
            for (int i = 0; i < groups.size(); i++) {
                TaskGroup group = groups.get(i);
                boolean counts = group.constructs ? group.state == State.UNDONE : group.state != State.RELEASED;
                if (group.remote == null && counts && group.ref.equals(resident.ref)) {
                    return group == frame.tasks().group();
                }
            }
            return !frame.tasks().isUnreleased();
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

    /** False only if the calling thread has no ties. */
    public static boolean anyTies() {
        return any;
    }

    public static Member member() {
        return MEMBERS.get();
    }

    /** Whether it came with a call, and lasts here only as long as that does. */
    public boolean isRelayed() {
        return remote != null && remote.holder() == null;
    }

    /** Runs a call that has come from code with those ties. */
    public static <T> T serve(Ties ties, Supplier<T> call) {
        Member member = member();
        Ties before = member.ties;
        member.setTies(ties);
        count(1);
        try {
            return call.get();
        } finally {
            count(-1);
            member.ties = before;
        }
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

    /** The groups that the calling thread has joined, and those of the monitors that it holds here. */
    public static List<TaskGroup> forNewTask(@Nullable ThreadSegment segment, boolean joinsConstructor) {
        List<TaskGroup> groups = new ArrayList<>();
        Ties ties = current();
        if (!ties.isEmpty()) {
            groups.addAll(ties.joined);
            groups.removeIf(group -> group.state == State.RELEASED || group.isRelayed());
        }
        if (segment != null
                && Transaction.activeIn(segment) == null
                && (segment.heldMonitor != null || segment.frame != null)) {
            try (var _ = segment.loop().lock()) {
                for (ResidentObject resident = segment.heldMonitor; resident != null; resident = resident.heldBelow) {
                    if (resident.kept == null || resident.kept.reloading) {
                        groups.add(of(resident));
                    }
                }
                ResidentObject here = segment.frame == null ? null : segment.frame.resident;
                if (here != null && here.maker() == segment) {
                    groups.add(ResidentEntrants.forNewTask(here, joinsConstructor || here.holder == segment));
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

    /** The calling thread's ties. */
    public static Ties current() {
        return any && ThreadLocals.areInUse() ? member().ties : Ties.NONE;
    }

    /** The open group of the object, if it has started the task that the calling thread runs. */
    public static @Nullable TaskGroup starterIn(ResidentObject resident) {
        TaskGroup group = resident.tasks;
        return group != null && current().startedBy.contains(group) ? group : null;
    }

    /** The open group of the object, if the calling thread is in it. */
    public static @Nullable TaskGroup joinedIn(ResidentObject resident) {
        TaskGroup group = resident.tasks;
        return isJoined(group) ? group : null;
    }

    /** Whether there is such a group, and the calling thread is in it. */
    static boolean isJoined(@Nullable TaskGroup group) {
        return group != null && current().joined.contains(group);
    }

    /** Comes before the calling thread uses the object. */
    public static void refuseIfUndone(Ref ref) {
        Standing.refuseUseOf(ref);
        if (any) {
            Ties ties = current();
            refuseIfUndone(ref, ties.joined);
            refuseIfUndone(ref, ties.startedBy);
        }
    }

    private static void refuseIfUndone(Ref ref, List<TaskGroup> groups) {
        for (TaskGroup group : groups) {

            if (group.isUndone() && group.ref.equals(ref)) {
                throw group.refusal();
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
