package dev.weft.thread.call;

import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.In;

/** Runs each {@link Op} on the object's owner, on the thread that asked for it. */
public final class Operations {

    private final Invocations invocations;
    private final Deletions deletions;
    private final Entries entries;
    private final Frames frames;
    private final Monitors monitors;
    private final ShardOperations shardOperations;

    public Operations(
            Invocations invocations,
            Deletions deletions,
            Entries entries,
            Frames frames,
            Monitors monitors,
            ShardOperations shardOperations) {
        this.invocations = invocations;
        this.deletions = deletions;
        this.entries = entries;
        this.frames = frames;
        this.monitors = monitors;
        this.shardOperations = shardOperations;
    }

    /** Small enough to be inlined, since each method below a call adds to every parked stack. */
    Reply run(Route route, byte[] payload) {
        ResidentObject resident = route.resident;
        return resident != null && route.op == Op.INVOKE
                ? Reply.done(invocations.invoke(route.segment, resident, route, payload))
                : runOther(route, payload);
    }

    private Reply runOther(Route route, byte[] payload) {
        ThreadSegment segment = route.segment;
        Op op = route.op;
        ResidentObject resident = route.resident;
        if (resident == null) {
            return shardOperations.run(segment, op, route, payload);
        }
        try {
            return switch (op) {
                case INVOKE_EXISTING -> Reply.done(invocations.invoke(segment, resident, route, payload));
                case INVOKE_IN_HOLD ->
                    Reply.done(invocations.invokeInHold(segment, resident, route, TaskCalls.Request.read(payload)));
                case ENTER -> {
                    entries.lock(segment, resident);
                    yield Reply.DONE;
                }
                case EXIT -> {
                    monitors.exit(segment, resident);
                    yield Reply.DONE;
                }
                case WAIT -> Reply.of(monitors.await(segment, resident, new In(payload).varint()));
                case NOTIFY, NOTIFY_ALL -> {
                    segment.await(() -> monitors.signal(resident, op == Op.NOTIFY_ALL));
                    yield Reply.DONE;
                }
                case TOKEN -> Reply.of(Reply.Kind.DONE, monitors.token(segment, resident));
                case EXISTS -> Reply.of(entries.exists(segment, resident));
                case DELETE -> Reply.of(deletions.delete(segment, resident));
                default -> throw new IllegalArgumentException(op + " is for a shard");
            };
        } finally {
            frames.finish(route);
        }
    }
}
