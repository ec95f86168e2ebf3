package dev.weft.thread;

import dev.weft.wire.In;

/** Runs each {@link Op} on the object's owner, on the thread that asked for it. */
final class Operations {

    private final Invocations invocations;
    private final Deletions deletions;
    private final Entries entries;
    private final Frames frames;
    private final Monitors monitors;
    private final ShardOperations shardOperations;

    Operations(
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
        Cell cell = route.cell;
        return cell != null && route.op == Op.INVOKE
                ? Reply.done(invocations.invoke(route.strand, cell, route, payload))
                : runOther(route, payload);
    }

    private Reply runOther(Route route, byte[] payload) {
        Strand strand = route.strand;
        Op op = route.op;
        Cell cell = route.cell;
        if (cell == null) {
            return shardOperations.run(strand, op, route, payload);
        }
        try {
            return switch (op) {
                case INVOKE_EXISTING -> Reply.done(invocations.invoke(strand, cell, route, payload));
                case INVOKE_IN_HOLD ->
                    Reply.done(invocations.invokeInHold(strand, cell, route, TaskCalls.Request.read(payload)));
                case ENTER -> {
                    entries.lock(strand, cell);
                    yield Reply.DONE;
                }
                case EXIT -> {
                    monitors.exit(strand, cell);
                    yield Reply.DONE;
                }
                case WAIT -> Reply.of(monitors.await(strand, cell, new In(payload).varint()));
                case NOTIFY, NOTIFY_ALL -> {
                    strand.await(() -> monitors.signal(cell, op == Op.NOTIFY_ALL));
                    yield Reply.DONE;
                }
                case TOKEN -> Reply.of(Reply.Kind.DONE, monitors.token(strand, cell));
                case EXISTS -> Reply.of(entries.exists(strand, cell));
                case DELETE -> Reply.of(deletions.delete(strand, cell));
                default -> throw new IllegalArgumentException(op + " is for a shard");
            };
        } finally {
            frames.finish(route);
        }
    }
}
