package dev.weft.thread.state;

import dev.weft.RefusedError;
import dev.weft.loop.SpinLock;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.change.TaskWrites;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

    public final TaskWrites writes = new TaskWrites();

    /** The frames in which its tasks are now, without the steps of the holder's own streams. */
    private final Set<Frame> frames = ConcurrentHashMap.newKeySet();

    /** Null in the object's own process. */
    public final @Nullable Name remote;

    /** A maker's tasks are in no hold. No task leaves their group, since it would then wait for the maker's end. */
    private final boolean constructs;

    /** One Java thread's groups. */
    public static final class Member {
        private List<TaskGroup> groups = List.of();

        /** Holds that it is out of while it runs a stranger's closure, and whose writes that closure may tell of. */
        private List<TaskGroup> aside = List.of();

        /** It runs a step of a holder's own parallel stream, which speaks as the holder does. */
        private boolean quiet;

        /** It is having its groups' writes saved. */
        private boolean telling;

        public boolean isQuiet() {
            return quiet;
        }

        public void setQuiet(boolean isStep) {
            quiet = isStep;
        }

        public boolean isTelling() {
            return telling;
        }

        public void setTelling(boolean underWay) {
            telling = underWay;
        }

        /** Whether it must have writes saved, or be told of their undoing, before it signals from this frame. */
        public boolean hasUntold(@Nullable Frame innermost) {
            if (telling || !speaks()) {
                return false;
            }
            for (Frame frame = innermost; frame != null; frame = frame.outer) {
                if (frame.group != null && frame.group.state == State.OPEN && frame.touched() != 0) {
                    frame.group.writes.mayHaveWritten();
                }
            }
            List<TaskGroup> spokenFor = spokenFor(List.of());
            for (TaskGroup group : spokenFor) {
                // It may have heard of the write of another task, which is still in its frame.
                if (group.frames.stream().anyMatch(frame -> frame.group == group && frame.changed() != 0)) {
                    group.writes.mayHaveWritten();
                }
            }
            return spokenFor.stream().anyMatch(TaskGroup::hasUntold);
        }

        /** Whether what it does may tell of the writes of a hold that has not been released. */
        public boolean speaks() {
            return (!quiet && anyUnreleased(groups)) || anyUnreleased(aside);
        }

        private static boolean anyUnreleased(List<TaskGroup> some) {
            for (int i = 0; i < some.size(); i++) {
                if (some.get(i).isUnreleased()) {
                    return true;
                }
            }
            return false;
        }

        /** Those holds, but for the ones given. */
        public List<TaskGroup> spokenFor(List<TaskGroup> except) {
            return !speaks()
                    ? List.of()
                    : Stream.concat(quiet ? Stream.empty() : groups.stream(), aside.stream())
                            .filter(group -> group.isUnreleased() && !except.contains(group))
                            .toList();
        }

        /** Runs the action as a task of those holds. */
        public void speakFor(List<TaskGroup> holds, Runnable action) {
            List<TaskGroup> before = groups;
            boolean wasQuiet = quiet;
            join(holds);
            quiet = false;
            try {
                action.run();
            } finally {
                groups = before;
                quiet = wasQuiet;
            }
        }

        public List<TaskGroup> aside() {
            return aside;
        }

        public void setAside(List<TaskGroup> holds) {
            aside = holds;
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

        /** Leaves the holds that are open, with its frames from this one outwards. */
        public void leaveHolds(@Nullable Frame innermost) {
            groups = groups.stream().filter(group -> !group.mayBeLeft()).toList();
            for (Frame frame = innermost; frame != null && frame.segment != null; frame = frame.outer) {
                try (var _ = frame.segment.loop().lock()) {
                    if (frame.group != null && frame.group.mayBeLeft()) {
                        frame.resident.heldTouched |= frame.touched();
                        frame.group.writes.addTasks(frame.touched(), frame.changed());
                        frame.group = null;
                    }
                }
            }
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
    public static byte[] serve(List<TaskGroup> groups, boolean quiet, Supplier<byte[]> call) {
        Member member = member();
        List<TaskGroup> before = member.groups;
        boolean wasQuiet = member.quiet;
        member.join(groups);
        member.quiet = quiet;
        count(1);
        try {
            return call.get();
        } finally {
            count(-1);
            member.groups = before;
            member.quiet = wasQuiet;
        }
    }

    /** Whether it is a hold's that has not been released. Its tasks' calls then name it. */
    public boolean isUnreleased() {
        return !constructs && state != State.RELEASED;
    }

    public boolean hasUntold() {
        return isUnreleased() && writes.anyUnsaved();
    }

    /** Under the lock: the frame ends. */
    public static void left(Frame frame) {
        TaskGroup group = frame.resident.tasks;
        if (frame.group != null && frame.isDead()) {
            frame.group.writes.warn();
        }
        if (group != null && frame.isInHold()) {
            addMarks(group, frame);
        }
        if (frame.group != null) {
            frame.group.frames.remove(frame);
        }
    }

    /** Under the lock: the calling thread begins the frame in this group. */
    void entered(Frame frame) {
        if (!member().quiet) {
            frames.add(frame);
        }
    }

    private static void addMarks(TaskGroup group, Frame frame) {
        if (frame.isHoldersOwn()) {
            group.writes.addHolders(frame.touched());
        } else if (frame.touched() != 0) {
            group.writes.addTasks(frame.touched(), frame.changed());
            group.writes.mayHaveWritten();
        }
    }

    private boolean mayBeLeft() {
        return isOpen() && !constructs;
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
            resident.tasks.writes.addHolders(resident.heldTouched);
        }
        return resident.tasks;
    }

    /** The calling thread's groups. */
    public static List<TaskGroup> current() {
        return any ? member().groups : List.of();
    }

    /** Whether the calling thread is in a group of that object. */
    public static boolean isTaskOf(Ref ref) {
        return current().stream().anyMatch(group -> group.ref.equals(ref));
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
            for (TaskGroup group : current()) {
                if (group.isUndone() && group.ref.equals(ref)) {
                    throw group.refusal();
                }
            }
        }
    }

    /** For the calling thread to throw. */
    public RefusedError refusal() {
        writes.warn();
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
