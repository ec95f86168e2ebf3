package dev.weft.thread.state;

import dev.weft.model.Ref;
import dev.weft.thread.state.TaskGroup.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A monitor that a {@code synchronized} block on this member holds on another. The calls of the block's tasks, and all
 * that those calls make in turn, name the hold by its thread and its fencing token.
 * Only this side knows for sure how a hold that the owner no longer has came to end.
 */
public final class RemoteHold {
    final Ref ref;
    final ThreadSegment holder;
    public final @Nullable RemoteHold outer;

    /** The groups that are open, the newest last. Only the holder's thread uses these two. */
    private final List<TaskGroup> groups = new ArrayList<>(0);

    /** Whether the newest is known to have the hold's present token. */
    private boolean current;

    private RemoteHold(Ref ref, ThreadSegment holder) {
        this.ref = ref;
        this.holder = holder;
        this.outer = holder.remoteHolds;
    }

    /** A block on this member has taken a monitor on another. */
    public static void begin(ThreadSegment holder, Ref ref) {
        holder.remoteHolds = new RemoteHold(ref, holder);
    }

    /** The group of a new task. The function asks the owner for the hold's fencing token. */
    public TaskGroup tasks(ToLongFunction<Ref> askForToken) {
        if (!current) {
            long token = askForToken.applyAsLong(ref);
            if (groups.isEmpty()
                    || Objects.requireNonNull(groups.getLast().remote).token() != token) {
                groups.add(new TaskGroup(ref, new Name(holder.id, token, holder), false));
            }
            current = true;
        }
        return groups.getLast();
    }

    /** The segment has made a call, in which it may have waited on one of these monitors and so got a new token. */
    public static void called(ThreadSegment segment) {
        for (RemoteHold hold = segment.remoteHolds; hold != null; hold = hold.outer) {
            hold.current = false;
        }
    }

    /**
     * The segment's hold of that monitor has ended, if it is a remote one. Unless it only waited, the block ends too.
     */
    public static void end(ThreadSegment segment, Ref ref, TaskGroup.State outcome, boolean leaves) {
        for (RemoteHold hold = segment.remoteHolds; hold != null; hold = hold.outer) {
            if (hold.ref.equals(ref)) {
                hold.groups.forEach(group -> group.become(outcome));
                hold.groups.removeIf(group -> group.state != TaskGroup.State.OPEN);
                hold.current = false;
                if (leaves) {
                    segment.remoteHolds = hold.outer;
                }
                return;
            }
        }
    }
}
