package dev.weft.thread.call;

import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.save.Restorer;
import dev.weft.thread.state.RemoteHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.Standing;
import dev.weft.thread.state.TaskGroup;
import dev.weft.thread.state.TaskGroup.Name;
import dev.weft.thread.state.TaskGroup.Ties;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes the calls of a thread that may be a task of a {@link RemoteHold}. Such a call names the hold by its thread and
 * its fencing token. The owner runs a stream's step as part of that hold, and refuses any task if the hold was undone.
 */
public final class TaskCalls {
    private final Calls calls;

    public TaskCalls(Calls calls) {
        this.calls = calls;
    }

    /** The groups within which a task begins, if the calling thread starts it now. */
    public List<TaskGroup> groupsForTask(ThreadSegment segment, boolean joinsConstructor) {
        List<TaskGroup> groups = TaskGroup.forNewTask(segment, joinsConstructor);
        for (RemoteHold hold = segment.remoteHolds(); hold != null; hold = hold.outer) {

            groups.add(hold.tasks(ref ->
                    calls.perform(segment, MonitorOps.TOKEN, ref, Reply.EMPTY).number()));
        }
        return groups;
    }

    /** Makes a call for the calling thread, which may be a task of such holds. */
    public byte[] call(ThreadSegment task, Ref target, byte[] request) {
        return TaskGroup.current().isEmpty() && Standing.foreignHolds().isEmpty()
                ? calls.perform(task, Op.INVOKE, target, request).payload()
                : callInGroups(task, target, request);
    }

    /** Apart, so that a plain call parks without this method on its stack. */
    private byte[] callInGroups(ThreadSegment task, Ref target, byte[] request) {
        Ties named = TaskGroup.current().unreleased();
        List<Long> foreign = Standing.foreignHolds();
        if (named.isEmpty() && foreign.isEmpty()) {
            return calls.perform(task, Op.INVOKE, target, request).payload();
        }
        Op op = foreign.isEmpty() ? InvocationOps.INVOKE_IN_HOLD : InvocationOps.INVOKE_AS_STRANGER;
        Out out = new Out();
        if (!foreign.isEmpty()) {
            Baggage.writeNumbers(
                    out, foreign.stream().mapToLong(Long::longValue).toArray());
        }
        byte[] reply = calls.perform(task, op, target, new Request(named, request).toBytes(task, out))
                .payload();
        if (reply.length > 0) {
            return reply;
        }
        // The owner has run nothing, since it does not know how the hold ended.
        for (TaskGroup group : named.all().filter(it -> it.ref.equals(target)).toList()) {
            if (group.isRelayed()) {
                throw group.refusal();
            }
            while (group.remote != null && group.isOpen()) {
                task.pause(Limits.MILLI); // the holder is about to hear of it
            }
        }
        return call(task, target, request);
    }

    /** What {@link #call} sends. A hold on the sender's own member has token 0, since the thread is known there. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Request(Ties named, byte[] call) {
        byte[] toBytes(ThreadSegment sender, Out out) {
            write(named.joined(), sender, out);
            write(named.startedBy(), sender, out);
            return out.raw(call, 0, call.length).toBytes();
        }

        private static void write(List<TaskGroup> groups, ThreadSegment sender, Out out) {
            out.varint(groups.size());
            for (TaskGroup group : groups) {
                Name name = group.remote != null ? group.remote : new Name(sender.id, 0, null);
                group.ref.write(out);
                name.thread().write(out);
                out.varint(name.token()).bool(group.isUndone());
            }
        }

        static Request read(byte[] payload, In in) {
            Ties named = new Ties(readGroups(in), readGroups(in));
            return new Request(named, Arrays.copyOfRange(payload, in.position(), payload.length));
        }

        private static List<TaskGroup> readGroups(In in) {
            List<TaskGroup> groups = new ArrayList<>();
            for (int left = in.count(); left > 0; left--) {
                groups.add(TaskGroup.relayed(Ref.read(in), new Name(ThreadId.read(in), in.varint(), null), in.bool()));
            }
            return groups;
        }

        /** Under the lock: the group whose hold this owner has undone, if any. Its holder may not know, and may wait. */
        @Nullable
        TaskGroup undone(ResidentObject resident, Restorer restorer) {
            return named.all()
                    .filter(group -> group.ref.equals(resident.ref)
                            && restorer.wasUndone(
                                    resident,
                                    Objects.requireNonNull(group.remote).token()))
                    .findFirst()
                    .orElse(null);
        }

        /** Under the lock, on the thread that runs it: its ties. Null if this object's hold may have been undone. */
        @Nullable
        Ties ties(ResidentObject resident, ThreadSegments segments, Monitors monitors) {
            Ties own = TaskGroup.current();
            List<TaskGroup> joined = merge(own.joined(), named.joined(), resident, segments, monitors);
            List<TaskGroup> startedBy = merge(own.startedBy(), named.startedBy(), resident, segments, monitors);
            return joined == null || startedBy == null ? null : new Ties(joined, startedBy);
        }

        /** The thread's own groups with the named ones. A name of this object's hold gives way to that hold's group. */
        private static @Nullable List<TaskGroup> merge(
                List<TaskGroup> own,
                List<TaskGroup> named,
                ResidentObject resident,
                ThreadSegments segments,
                Monitors monitors) {
            List<TaskGroup> groups = new ArrayList<>(own);
            for (TaskGroup group : named) {
                Name name = Objects.requireNonNull(group.remote);
                ThreadSegment holder = segments.get(name.thread());
                boolean holds = holder != null && resident.holder() == holder;
                if (name.token() == 0
                        && (group.ref.equals(resident.ref)
                                || groups.stream()
                                        .anyMatch(known -> known.remote == null && known.ref.equals(group.ref)))) {
                    continue; // on the hold's own member the thread is in the group itself, unless it has left
                }
                if (!group.ref.equals(resident.ref)) {
                    groups.removeIf(known -> known.isRelayed() && known.ref.equals(group.ref));
                    if (groups.stream().noneMatch(known -> known.remote != null && known.ref.equals(group.ref))) {
                        groups.add(group);
                    }
                } else if (holder != null && holds && holder.death() != null) {
                    return null;
                } else if (holds && resident.token() == name.token()) {
                    groups.remove(resident.tasks());
                    groups.add(TaskGroup.of(resident));
                } else if (!monitors.gave(name.token(), resident)
                        && !holds
                        && (holder == null || holder.awaitedMonitor() != resident)) {
                    return null; // only an earlier owner saw it end, and the holder has not just released it in a wait
                }
            }
            return groups;
        }
    }
}
