package dev.weft.thread.call;

import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.save.Restorer;
import dev.weft.thread.state.RemoteHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.TaskGroup;
import dev.weft.thread.state.TaskGroup.Name;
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
 * its fencing token, and the owner runs it as part of that hold.
 */
public final class TaskCalls {
    private final Calls calls;

    public TaskCalls(Calls calls) {
        this.calls = calls;
    }

    /** The groups that a task joins if the calling thread starts it now. */
    public List<TaskGroup> groupsForTask(ThreadSegment segment, boolean joinsConstructor) {
        List<TaskGroup> groups = TaskGroup.forNewTask(segment, joinsConstructor);
        for (RemoteHold hold = segment.monitors.remoteHolds(); hold != null; hold = hold.outer) {
            groups.add(hold.tasks(
                    ref -> calls.perform(segment, Op.TOKEN, ref, Reply.EMPTY).number()));
        }
        return groups;
    }

    /** Makes a call for the calling thread, which may be a task of such holds. */
    public byte[] call(ThreadSegment task, Ref target, byte[] request) {
        return TaskGroup.current().isEmpty()
                ? calls.perform(task, Op.INVOKE, target, request).payload()
                : callInGroups(task, target, request);
    }

    /** Apart, so that a plain call parks without this method on its stack. */
    private byte[] callInGroups(ThreadSegment task, Ref target, byte[] request) {
        List<TaskGroup> named =
                TaskGroup.current().stream().filter(TaskGroup::isUnreleased).toList();
        if (named.isEmpty()) {
            return request.length == 0
                    ? request
                    : calls.perform(task, Op.INVOKE, target, request).payload();
        }
        byte[] reply = calls.perform(task, Op.INVOKE_IN_HOLD, target, new Request(named, request).toBytes(task))
                .payload();
        if (reply.length > 0) {
            return reply;
        }
        for (TaskGroup group : named) {
            if (group.ref.equals(target) && group.isRelayed()) {
                throw group.refusal();
            }
            while (group.ref.equals(target) && group.remote != null && group.isOpen()) {
                task.pause(Limits.MILLI); // the holder is about to hear how its hold ended
            }
        }
        if (request.length > 0) {
            return call(task, target, request);
        }
        TaskGroup.refuseIfUndone(target);
        return reply;
    }

    /**
     * What {@link #call} sends. A hold on the sender's own member has token 0, since the thread is known there.
     *
     * @param call empty if the owner is only to save what the tasks have written
     */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Request(List<TaskGroup> named, byte[] call) {
        byte[] toBytes(ThreadSegment sender) {
            Out out = new Out().varint(named.size());
            for (TaskGroup group : named) {
                Name name = group.remote != null ? group.remote : new Name(sender.id, 0, null);
                group.ref.write(out);
                name.thread().write(out);
                out.varint(name.token()).bool(group.isUndone()).bool(false);
            }
            return out.bool(true).raw(call, 0, call.length).toBytes();
        }

        static Request read(byte[] payload) {
            In in = new In(payload);
            List<TaskGroup> named = new ArrayList<>();
            for (int left = in.count(); left > 0; left--) {
                named.add(TaskGroup.relayed(Ref.read(in), new Name(ThreadId.read(in), in.varint(), null), in.bool()));
                in.bool(); // unused, but keeps the wire format
            }
            in.bool();
            return new Request(named, Arrays.copyOfRange(payload, in.position(), payload.length));
        }

        /** Under the lock: the group whose hold this owner has undone, if any. Its holder may not know, and may wait. */
        @Nullable
        TaskGroup undone(ResidentObject resident, Restorer restorer) {
            return named.stream()
                    .filter(group -> group.ref.equals(resident.ref)
                            && restorer.wasUndone(
                                    resident,
                                    Objects.requireNonNull(group.remote).token()))
                    .findFirst()
                    .orElse(null);
        }

        /** Under the lock, on the thread that runs it: its groups. Null if this object's hold may have been undone. */
        @Nullable
        List<TaskGroup> groups(ResidentObject resident, ThreadSegments segments, Monitors monitors) {
            List<TaskGroup> groups = new ArrayList<>(TaskGroup.current());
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
                        && (holder == null || holder.monitors.awaited() != resident)) {
                    return null; // only an earlier owner saw it end, and the holder has not just released it in a wait
                }
            }
            return groups;
        }
    }
}
