package dev.weft.thread;

import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.model.ThreadId;
import dev.weft.thread.TaskGroup.Name;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A monitor that a {@code synchronized} block on this member holds on another. The calls of the block's tasks, and all
 * that those calls make in turn, name the hold by its thread and its fencing token. The owner runs them as part of it. Only
 * this side knows for sure how a hold that the owner no longer has came to end.
 */
final class RemoteHold {
    private final Calls calls;
    final Ref ref;
    final Strand holder;
    final @Nullable RemoteHold outer;

    /** The groups that are open, the newest last. Only the holder's thread uses these two. */
    private final List<TaskGroup> groups = new ArrayList<>(0);

    /** Whether the newest has the hold's present token. */
    private boolean current;

    RemoteHold(Calls calls, Ref ref, Strand holder) {
        this.calls = calls;
        this.ref = ref;
        this.holder = holder;
        this.outer = holder.remoteHolds;
    }

    /** The groups that a task joins if the calling thread starts it now. The strand is that thread's, if it has one. */
    static List<TaskGroup> groupsForTask(@Nullable Strand strand, boolean joinsConstructor) {
        if (ClassInits.isRunning(Thread.currentThread())) {
            return List.of(); // what a class starts for itself belongs to no hold that happened to load it
        }
        List<TaskGroup> groups = TaskGroup.forNewTask(strand, joinsConstructor);
        for (RemoteHold hold = strand == null ? null : strand.remoteHolds; hold != null; hold = hold.outer) {
            groups.add(hold.tasks());
        }
        return groups;
    }

    private TaskGroup tasks() {
        if (!current) {
            long token = calls.perform(holder, Op.TOKEN, ref, Reply.EMPTY).number();
            groups.add(new TaskGroup(ref, new Name(holder.id, token, holder), false));
            current = true;
        }
        return groups.getLast();
    }

    /** The strand's hold of that monitor has ended, if it is a remote one. Unless it only waited, the block ends too. */
    static void end(Strand strand, Ref ref, TaskGroup.State outcome, boolean leaves) {
        for (RemoteHold hold = strand.remoteHolds; hold != null; hold = hold.outer) {
            if (hold.ref.equals(ref)) {
                hold.groups.forEach(group -> group.become(outcome));
                hold.groups.removeIf(group -> group.state != TaskGroup.State.OPEN);
                hold.current = false;
                if (leaves) {
                    strand.remoteHolds = hold.outer;
                }
                return;
            }
        }
    }

    /** Makes a call for the calling thread, which may be a task of such holds. */
    static byte[] call(Calls calls, Strand task, Ref target, byte[] request) {
        return TaskGroup.current().isEmpty()
                ? calls.perform(task, Op.INVOKE, target, request).payload()
                : callInGroups(calls, task, target, request);
    }

    /** Apart, so that a plain call parks without this method on its stack. */
    private static byte[] callInGroups(Calls calls, Strand task, Ref target, byte[] request) {
        List<TaskGroup> named = TaskGroup.current().stream()
                .filter(group -> group.remote != null && group.state != TaskGroup.State.RELEASED)
                .toList();
        if (named.isEmpty()) {
            return calls.perform(task, Op.INVOKE, target, request).payload();
        }
        byte[] reply = calls.perform(task, Op.INVOKE_IN_HOLD, target, new Request(named, request).toBytes())
                .payload();
        if (reply.length > 0) {
            return reply;
        }
        for (TaskGroup group : named) {
            if (group.ref.equals(target) && group.isRelayed()) {
                throw group.refusal();
            }
            while (group.ref.equals(target) && group.isOpen()) {
                task.pause(Limits.MILLI); // the holder is about to hear how its hold ended
            }
        }
        return call(calls, task, target, request);
    }

    /** What {@link #call} sends. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Request(List<TaskGroup> named, byte[] call) {
        byte[] toBytes() {
            Out out = new Out().varint(named.size());
            for (TaskGroup group : named) {
                Name name = Objects.requireNonNull(group.remote);
                group.ref.write(out);
                name.thread().write(out);
                out.varint(name.token()).varint(group.isUndone() ? 1 : 0);
            }
            return out.raw(call, 0, call.length).toBytes();
        }

        static Request read(byte[] payload) {
            In in = new In(payload);
            List<TaskGroup> named = new ArrayList<>();
            for (int left = in.count(); left > 0; left--) {
                TaskGroup group = new TaskGroup(Ref.read(in), new Name(ThreadId.read(in), in.varint(), null), false);
                group.state = in.varint() == 0 ? TaskGroup.State.OPEN : TaskGroup.State.UNDONE;
                named.add(group);
            }
            return new Request(named, Arrays.copyOfRange(payload, in.position(), payload.length));
        }

        /** Under the lock, on the thread that runs it: its groups. Null if this object's hold may have been undone. */
        @Nullable
        List<TaskGroup> groups(Cell cell, Strands strands, Undoing undoing) {
            List<TaskGroup> groups = new ArrayList<>(TaskGroup.current());
            for (TaskGroup group : named) {
                Name name = Objects.requireNonNull(group.remote);
                Strand holder = strands.get(name.thread());
                boolean holds = holder != null && cell.holder == holder;
                if (!group.ref.equals(cell.ref)) {
                    groups.removeIf(known -> known.isRelayed() && known.ref.equals(group.ref));
                    if (groups.stream().noneMatch(known -> known.remote != null && known.ref.equals(group.ref))) {
                        groups.add(group);
                    }
                } else if (undoing.wasUndone(cell, name.token()) || (holder != null && holds && holder.death != null)) {
                    return null;
                } else if (holds && cell.token == name.token()) {
                    groups.remove(cell.tasks);
                    groups.add(TaskGroup.of(cell));
                } else if (Stamp.term(name.token()) != cell.term
                        && !holds
                        && (holder == null || holder.awaited != cell)) {
                    return null; // only an earlier owner saw it end, and the holder has not just released it in a wait
                }
            }
            return groups;
        }
    }
}
