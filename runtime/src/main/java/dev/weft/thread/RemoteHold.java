package dev.weft.thread;

import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A monitor that a {@code synchronized} block on this member holds on another. The calls of the block's tasks name the
 * hold by its thread and its fencing token, and the owner runs them as part of it. Only this side knows how a hold that
 * the owner no longer has came to end.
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

    /** Which hold a group belongs to. */
    record Name(Strand holder, long token) {}

    RemoteHold(Calls calls, Ref ref, Strand holder) {
        this.calls = calls;
        this.ref = ref;
        this.holder = holder;
        this.outer = holder.remoteHolds;
    }

    TaskGroup tasks() {
        if (!current) {
            long token = calls.perform(holder, Op.TOKEN, ref, Reply.EMPTY).number();
            groups.add(new TaskGroup(ref, new Name(holder, token)));
            current = true;
        }
        return groups.getLast();
    }

    /** The strand's hold of that monitor has ended, if it is a remote one. Unless it only waited, the block ends too. */
    static void end(Strand strand, Ref ref, TaskGroup.State outcome, boolean leaves) {
        for (RemoteHold hold = strand.remoteHolds; hold != null; hold = hold.outer) {
            if (hold.ref.equals(ref)) {
                hold.groups.forEach(group -> group.state = outcome);
                hold.groups.removeIf(group -> group.state != TaskGroup.State.OPEN);
                hold.current = false;
                if (leaves) {
                    strand.remoteHolds = hold.outer;
                }
                return;
            }
        }
    }

    /** Makes the call of a task in that group. */
    static byte[] call(Calls calls, Strand task, TaskGroup group, Name name, Ref target, byte[] request) {
        Out out = new Out();
        name.holder.id.write(out);
        byte[] named = out.varint(name.token).raw(request, 0, request.length).toBytes();

        byte[] reply = calls.perform(task, Op.INVOKE_IN_HOLD, target, named).payload();
        if (reply.length > 0) {
            return reply;
        }
        while (group.isOpen()) {
            task.pause(Limits.MILLI); // the holder is about to hear how its hold ended
        }
        return calls.perform(task, Op.INVOKE, target, request).payload();
    }

    /** What {@link #call} sent, on the owner. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Request(ThreadId holder, long token, byte[] call) {
        static Request read(byte[] payload) {
            In in = new In(payload);
            ThreadId holder = ThreadId.read(in);
            long token = in.varint();
            return new Request(holder, token, Arrays.copyOfRange(payload, in.position(), payload.length));
        }

        /** Under the lock: the groups to run it in. Null if the hold is gone, and may have been undone. */
        @Nullable
        List<TaskGroup> groups(Cell cell, @Nullable Strand named) {
            if (named == null || named.death != null || (cell.holder != named && named.awaited != cell)) {
                return null;
            }
            // A holder that is here with another token has released in a wait.
            return cell.holder == named && cell.token == token ? List.of(TaskGroup.of(cell)) : List.of();
        }
    }
}
