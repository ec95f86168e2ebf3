package dev.weft.thread;

import dev.weft.RefusedError;
import dev.weft.wire.In;
import java.util.List;
import java.util.Objects;

/** Runs each {@link Op} on the object's owner, on the thread that asked for it. */
final class Operations {
    private static final long DELETE_WAIT_NANOS = 2_000 * Limits.MILLI;

    private final Site site;
    private final Application app;
    private final Strands strands;
    private final Entries entries;
    private final Frames frames;
    private final Monitors monitors;
    private final Saves saves;
    private final Undoing undoing;
    private final ShardOperations shardOperations;

    Operations(
            Site site,
            Application app,
            Strands strands,
            Entries entries,
            Frames frames,
            Monitors monitors,
            Saves saves,
            Undoing undoing,
            ShardOperations shardOperations) {
        this.site = site;
        this.app = app;
        this.strands = strands;
        this.entries = entries;
        this.frames = frames;
        this.monitors = monitors;
        this.saves = saves;
        this.undoing = undoing;
        this.shardOperations = shardOperations;
    }

    /** Small enough to be inlined, since each method below a call adds to every parked stack. */
    Reply run(Route route, byte[] payload) {
        Cell cell = route.cell;
        return cell != null && route.op == Op.INVOKE
                ? Reply.done(invoke(route.strand, cell, route, payload))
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
                case INVOKE_EXISTING -> Reply.done(invoke(strand, cell, route, payload));
                case INVOKE_IN_HOLD -> Reply.done(invokeInHold(strand, cell, route, TaskCalls.Request.read(payload)));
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
                case DELETE -> Reply.of(delete(strand, cell));
                default -> throw new IllegalArgumentException(op + " is for a shard");
            };
        } finally {
            frames.finish(route);
        }
    }

    private byte[] invoke(Strand strand, Cell cell, Route route, byte[] request) {
        try {
            Entries.Entry entry =
                    entries.ofCall(strand, cell, app.isSynchronized(cell.ref, request), route.op == Op.INVOKE_EXISTING);
            try {
                Frame frame = entries.begin(entry);
                route.frame = frame;
                Meters.entered(frame);
                byte[] reply;
                try {
                    reply = app.invoke(frame, request);
                } finally {
                    frames.end(frame);
                }
                if (frame.resultRefused && entry.holds()) {
                    saves.refuse(strand, cell);
                }
                return reply;
            } finally {
                if (entry.holds()) {
                    monitors.exit(strand, cell);
                }
            }
        } catch (Entries.Absent _) {
            return Reply.EMPTY;
        } catch (RuntimeException | Error e) {
            return failure(strand, e);
        } finally {
            frames.finish(route);
        }
    }

    /** Gives no bytes, and runs nothing, if the hold is gone. */
    private byte[] invokeInHold(Strand strand, Cell cell, Route route, TaskCalls.Request request) {
        List<TaskGroup> groups;
        try (var _ = site.loop.lock()) {
            groups = request.groups(cell, strands, undoing);
        }
        return groups == null
                ? Reply.EMPTY
                : TaskGroup.serve(groups, () -> invoke(strand, cell, route, request.call()));
    }

    private byte[] failure(Strand strand, Throwable thrown) {
        OutOfMemory.inRuntime(thrown);
        strand.checkAlive();
        return app.failure(thrown instanceof BodyMaker.Thrown ? Objects.requireNonNull(thrown.getCause()) : thrown);
    }

    /** Frames of the deleting thread go on in the old body, whose changes no longer count. */
    private boolean delete(Strand strand, Cell cell) {
        boolean entered = cell.holder != strand;
        if (entered) {
            monitors.enter(strand, cell);
        }
        try {
            long deadline = site.loop.nanoTime() + DELETE_WAIT_NANOS;
            strand.await(() -> {
                if (cell.maker == null && cell.saver == null && cell.frames.areAllOf(strand) && !cell.hasWaiters()) {
                    cell.beginMaking(strand, Cell.Making.DELETING);
                    return true;
                }
                if (site.loop.nanoTime() - deadline > 0) {
                    throw new RefusedError(cell.ref + " cannot be deleted while another thread waits on it or runs in"
                            + " it. Let those calls end first.");
                }
                return strand.wakeAt(site.loop.nanoTime() + Limits.MILLI);
            });
            try {
                return saves.delete(strand, cell);
            } finally {
                try (var _ = site.loop.lock()) {
                    cell.endMaking();
                }
            }
        } finally {
            if (entered) {
                monitors.exit(strand, cell);
            }
        }
    }
}
